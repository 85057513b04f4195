/* Prints argv[1]. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts(argv[1]);
    return MPI_Finalize();
}
