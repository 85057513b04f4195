/* With the argument `asynchronous`, each rank makes no MPI call until the operation has run on it, or for 5 s. */
#include <stdatomic.h>

#include "unmodified.h"

enum { POLL_MICROSECONDS = 1000, MAX_POLL_COUNT = 5000 };

static atomic_int call_count;

static void add_values(void *source, void *target, int *length, MPI_Datatype *datatype) {
    (void)datatype;
    for (int index = 0; index < *length; index++) ((double *)target)[index] += ((double *)source)[index];
    call_count++;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Op operation;
    MPI_Request request;
    double term = value;
    MPI_Op_create(add_values, 1, &operation);
    MPI_Iallreduce(&term, &value, 1, MPI_DOUBLE, operation, MPI_COMM_WORLD, &request);
    /* A library without a progress thread runs the operation in MPI_Wait. */
    for (int index = 0; is_variant("asynchronous") && call_count == 0 && index < MAX_POLL_COUNT; index++) usleep(POLL_MICROSECONDS);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return finalize_model();
}
