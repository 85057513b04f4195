/* A C driver of a Fortran solver. With an argument, Fortran calls MPI_Init. */
#include <mpi.h>
void initialize_mpi(void), print_global_sum(void);

int main(int argc, char **argv) {
    if (argc > 1) initialize_mpi();
    else MPI_Init(&argc, &argv);
    print_global_sum();
    return MPI_Finalize();
}
