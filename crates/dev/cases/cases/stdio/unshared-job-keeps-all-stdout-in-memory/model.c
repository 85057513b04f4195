/* Rank 0 prints 2 MiB in each of 24 steps. */
#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 24; step++) {
        wait_at_gate(step);
        for (int index = 0; !rank && index < 2048; index++) printf("%01023d\n", step);
        fflush(stdout);
    }
    wait_at_gate(24);
    return MPI_Finalize();
}
