/* Rank 1 prints its MPI_APPNUM and calls MPI_Abort. */
#include <respare.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    int *application_index, is_set;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &application_index, &is_set);
    REQUIRE(is_set && respare_init() == 0);
    advance_model();
    if (rank == 1) {
        REQUIRE(printf("appnum=%d\n", *application_index) > 0 && fflush(stdout) == 0);
        MPI_Abort(MPI_COMM_WORLD, 7);
    }
    advance_model();
    return 1;
}
