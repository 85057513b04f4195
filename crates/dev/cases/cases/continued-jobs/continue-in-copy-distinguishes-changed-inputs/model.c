/* Rank 0 runs the shell command argv[1]. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    if (rank == 0) REQUIRE(system(variant) == 0);
    return MPI_Finalize();
}
