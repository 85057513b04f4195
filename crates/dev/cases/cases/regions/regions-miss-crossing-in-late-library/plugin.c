#include <mpi.h>
#include <stddef.h>

static int get_rank(void) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return rank;
}

int initialize_mpi(void) {
    MPI_Init(NULL, NULL);
    return get_rank();
}

/* Returns the number of its calls since the plugin was loaded. */
int send_message(void) {
    static int call_count;
    call_count++;
    if (get_rank() == 0) MPI_Send(&call_count, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    return call_count;
}

int receive_message(void) {
    int value = 0;
    if (get_rank() == 1) MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return value;
}

int finalize_mpi(void) { return MPI_Finalize(); }
