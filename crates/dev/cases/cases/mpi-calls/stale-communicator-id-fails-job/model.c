/* A library keeps its duplicate of a communicator in an attribute, and frees it in the delete
 * callback, as PETSc does. Only rank 0 uses it. No message crosses a checkpoint call. */
#include <respare.h>
#include "unmodified.h"

static int free_duplicate(MPI_Comm communicator, int key, void *duplicate, void *state) {
    return MPI_Comm_free(duplicate);
}

int main(int argc, char **argv) {
    MPI_Comm outer, inner, halo;
    MPI_Group group;
    int key;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() >= 0);
    if (rank == 0) {
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, free_duplicate, &key, NULL);
        MPI_Comm_dup(MPI_COMM_SELF, &outer);
        MPI_Comm_dup(outer, &inner);
        if (getenv("CONTROL")) MPI_Comm_free(&inner);
        else MPI_Comm_set_attr(outer, key, &inner);
        MPI_Comm_free(&outer);
    }
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    for (uint64_t step = 0; step < 200; step++) {
        REQUIRE(respare_checkpoint(step) >= 0);
        if (step < 4) MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &halo);
        MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, 1 - rank, 0, 1 - rank, 0, halo, MPI_STATUS_IGNORE);
        advance_model();
    }
    finalize_model();
    return respare_finalize();
}
