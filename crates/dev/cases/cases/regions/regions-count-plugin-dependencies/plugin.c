#include <assert.h>
#include <mpi.h>
#include <stddef.h>

extern int message_value;

__attribute__((constructor)) static void check_constructor_order(void) { assert(message_value == 1); }

int initialize_mpi(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return rank;
}

int receive_message(void) {
    int value = 0;
    MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return value;
}

int synchronize_ranks(void) { return MPI_Barrier(MPI_COMM_WORLD); }

int finalize_mpi(void) { return MPI_Finalize(); }
