/* Rank 0 runs argv[1] as a shell command before step 50. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 110; step++) {
        if (rank == 0 && step == 50) REQUIRE(system(argv[1]) == 0);
        advance_model();
    }
    return finalize_model();
}
