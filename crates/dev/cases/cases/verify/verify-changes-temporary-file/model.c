/* model PATH: rank 0 appends one line to PATH in every step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 120; step++) {
        advance_model();
        if (rank != 0) continue;
        FILE *file = fopen(argv[1], "a");
        REQUIRE(file && fprintf(file, "step %d\n", step) && !fclose(file));
    }
    return finalize_model();
}
