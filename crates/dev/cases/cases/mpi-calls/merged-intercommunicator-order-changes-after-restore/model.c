#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    int rank, merged_rank, first_rank = -1, change_count = 0;
    MPI_Comm half, intercommunicator, pair, merged;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 5, &intercommunicator);
    MPI_Comm_split(intercommunicator, rank == 0 || rank == 3, 0, &pair);
    for (int step = 0; step < 60; step++) {
        wait_at_gate(step);
        MPI_Intercomm_merge(pair, 0, &merged);
        MPI_Comm_rank(merged, &merged_rank);
        MPI_Comm_free(&merged);
        if (step == 0) first_rank = merged_rank;
        change_count += merged_rank != first_rank;
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(atoi(argv[1]));
    }
    if (rank == 1) printf("first_rank=%d change_count=%d\n", first_rank, change_count);
    MPI_Finalize();
}
