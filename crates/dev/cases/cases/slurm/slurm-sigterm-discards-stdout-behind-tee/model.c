/* Prints 100 lines per rank after gate 1. It survives SIGTERM, as a model that writes a restart does, and ends after gate 2. */
#include <signal.h>

#include "gate.h"

static void ignore_signal(int number) {}

int main(int argc, char **argv) {
    int rank;
    signal(SIGTERM, ignore_signal);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    wait_at_gate(1);
    for (int index = 0; index < 100; index++) printf("rank %d result %d\n", rank, index);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    fprintf(stderr, "rank %d has printed its lines\n", rank);
    wait_at_gate(2);
    return MPI_Finalize();
}
