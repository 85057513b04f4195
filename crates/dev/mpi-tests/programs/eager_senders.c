/* Relies on the sender of a short rooted collective not waiting, which the libraries allow after a
 * communicator's first collectives. */
#include "common.h"

enum { BROADCAST, SCATTER, GATHER, REDUCTION, KIND_COUNT };
/* MPICH sets up its shared memory in the fifth call. */
enum { SETUP_CALL_COUNT = 8 };

/* The last rank of MPI_COMM_WORLD only sends. */
static void call_collective(int kind, MPI_Comm communicator) {
    int values[rank_count], results[rank_count];
    fill_values(values, rank_count), fill_values(results, rank_count);
    if (kind == BROADCAST) MPI_Bcast(values, 1, MPI_INT, 0, communicator);
    if (kind == SCATTER) MPI_Scatter(values, 1, MPI_INT, results, 1, MPI_INT, 0, communicator);
    if (kind == GATHER) MPI_Gather(values, 1, MPI_INT, results, 1, MPI_INT, 0, communicator);
#if MPICH_NUMVERSION < 50000000 /* In MPICH 5 a sender always waits. */
    if (kind == REDUCTION) MPI_Reduce(values, results, 1, MPI_INT, MPI_SUM, 0, communicator);
#endif
    RECORD(values);
    RECORD(results);
}

/* Each kind has its own communicator, so that none does the setup for another. */
static void run_sender_before_barrier(void) {
    MPI_Comm communicators[KIND_COUNT];
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        MPI_Comm_split(MPI_COMM_WORLD, 0, kind < GATHER ? -rank : rank, &communicators[kind]);
        for (int index = 0; index < SETUP_CALL_COUNT; index++) call_collective(kind, communicators[kind]);
    }
    FOR_EACH_STEP {
        delay_rank();
        if (rank != rank_count - 1) MPI_Barrier(MPI_COMM_WORLD);
        for (int kind = 0; kind < KIND_COUNT; kind++) call_collective(kind, communicators[kind]);
        if (rank == rank_count - 1) MPI_Barrier(MPI_COMM_WORLD);
    }
}

MAIN(VARIANT(sender_before_barrier))
