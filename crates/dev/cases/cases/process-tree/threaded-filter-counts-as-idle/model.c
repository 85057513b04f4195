/* Rank 0 runs argv[1] as a shell command after its last step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 10; step++) advance_model();
    if (rank == 0) REQUIRE(system(argv[1]) == 0);
    return finalize_model();
}
