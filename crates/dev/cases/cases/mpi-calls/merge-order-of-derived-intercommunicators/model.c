/* The groups are the world ranks {1, 3} and {2, 0}. A split reverses both, which MPICH 4 ignores and MPICH 5 does not. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "gate.h"

static int find_merged_rank(MPI_Comm intercommunicator, int high) {
    MPI_Comm merged;
    int merged_rank;
    MPI_Intercomm_merge(intercommunicator, high, &merged);
    MPI_Comm_rank(merged, &merged_rank);
    MPI_Comm_free(&merged);
    return merged_rank;
}

int main(int argc, char **argv) {
    int rank;
    MPI_Comm half, original, reversed, derived;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank % 2 ? rank : -rank, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 + rank % 2, 5, &original);
    MPI_Comm_split(original, 0, rank % 2 ? -rank : rank, &reversed);
    for (int step = 0; step < 20; step++) {
        wait_at_gate(step);
        int high = step % 4 < 2 ? step % 2 : (step + rank) % 2;
        MPI_Comm_split(reversed, 0, rank % 2 ? rank : -rank, &derived);
        int reversed_rank = find_merged_rank(reversed, high), derived_rank = find_merged_rank(derived, high);
        MPI_Comm_free(&derived);
        if (rank == 1) printf("%d%d ", reversed_rank, derived_rank);
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(atoi(argv[1]));
    }
    MPI_Finalize();
}
