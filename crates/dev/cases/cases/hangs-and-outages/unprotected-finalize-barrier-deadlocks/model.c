/* Rank 1 ends its steps and reports to rank 0, which collects that report before it finalizes. */
#include <respare.h>
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() >= 0);
    for (uint64_t step = 0; step < 20; step++) {
        REQUIRE(respare_checkpoint(step) >= 0);
        advance_model();
    }
    int is_finalized = rank == 1 && !getenv("CONTROL");
    if (is_finalized) REQUIRE(respare_finalize() >= 0);
    if (rank == 1) MPI_Send(&value, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    if (rank == 0) MPI_Recv(&value, 1, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!is_finalized) REQUIRE(respare_finalize() >= 0);
    return finalize_model();
}
