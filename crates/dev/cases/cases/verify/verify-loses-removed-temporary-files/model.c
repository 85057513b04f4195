/* Rank 0 runs the shell command argv[1] halfway through the run. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) {
        if (rank == 0 && step == 50) printf("status %d\n", system(argv[1]));
        advance_model();
    }
    return finalize_model();
}
