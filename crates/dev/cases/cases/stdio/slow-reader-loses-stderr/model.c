// Rank 0 prints 40,000 lines of 1,000 bytes to stderr.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int line = 0; rank == 0 && line < 40000; line++) fprintf(stderr, "warning %0991d\n", line);
    return MPI_Finalize();
}
