/* Rank 1 exits with status 7 while the other ranks send large messages to it. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

enum { RANK_COUNT = 3, ELEMENT_COUNT = 50000 };
static double input[RANK_COUNT * ELEMENT_COUNT], output[RANK_COUNT * ELEMENT_COUNT];

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 60; step++) {
        if (step == 30 && rank == 1) {
            usleep(50000);
            exit(7);
        }
        MPI_Alltoall(input, ELEMENT_COUNT, MPI_DOUBLE, output, ELEMENT_COUNT, MPI_DOUBLE, MPI_COMM_WORLD);
        usleep(15000);
    }
    return MPI_Finalize();
}
