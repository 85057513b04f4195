/* Prints one line of 50 bytes in each of 150 steps. */
#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 150; step++) {
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
        printf("rank %d step %03d %033d\n", rank, step, 0);
        fflush(stdout);
    }
    return MPI_Finalize();
}
