#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 200; step++) wait_at_gate(step), MPI_Barrier(MPI_COMM_WORLD), usleep(15000);
    if (rank == 0) puts("done");
    return MPI_Finalize();
}
