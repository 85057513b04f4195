/* Has no signal handler. Rank 0 prints a line to stderr in each step, forever. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0;; step++) {
        if (!rank) fprintf(stderr, "step %d\n", step);
        usleep(50000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}
