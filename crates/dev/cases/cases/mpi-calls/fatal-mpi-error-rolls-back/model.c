/* Rank 1 waits for a request that fails with the class of a transport error: in generation 0, or with "always" in all. */
#include <respare.h>

#include "unmodified.h"

static int query_request(void *state, MPI_Status *status) { return status->MPI_ERROR = MPI_ERR_OTHER; }
static int free_request(void *state) { return MPI_SUCCESS; }
static int cancel_request(void *state, int is_complete) { return MPI_SUCCESS; }

static int wait_for_failed_request(void) {
    MPI_Request request;
    MPI_Grequest_start(query_request, free_request, cancel_request, NULL, &request);
    MPI_Grequest_complete(request);
    return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm communicator;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    uint64_t step = 0;
    REQUIRE(respare_init() == 0 && respare_restore(&step) >= 0 && respare_checkpoint(step) >= 0);
    if (rank == 1) {
        REQUIRE(puts("sending") >= 0 && fflush(stdout) == 0);
        if (is_variant("abort")) MPI_Abort(communicator, 7);
        if (is_variant("exit")) exit(7);
        if (is_variant("invalid_rank")) MPI_Send(&value, 1, MPI_DOUBLE, rank_count, 0, communicator);
        if (is_variant("truncation"))
            MPI_Sendrecv(&step, 8, MPI_BYTE, 1, 0, &value, 4, MPI_BYTE, 1, 0, communicator, MPI_STATUS_IGNORE);
        if (is_variant("always") || !strcmp(getenv("RESPARE_GENERATION"), "0")) {
            if (strstr(variant, "on_error")) {
                MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
                MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
            } else if (!strcmp(argv[2], "image")) {
                /* On a duplicate, the handler of MPICH 5 calls `exit` and not the process manager. */
                MPI_Comm_call_errhandler(communicator, MPI_ERR_OTHER);
            }
            REQUIRE(wait_for_failed_request() != MPI_SUCCESS);
            if (is_variant("abort_on_error")) MPI_Abort(MPI_COMM_WORLD, 7);
            exit(7);
        }
    }
    MPI_Barrier(communicator);
    REQUIRE(respare_finalize() == 0);
    return MPI_Finalize();
}
