/* Appends to a history in the directory argv[1], and closes it after each step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char path[4096];
    snprintf(path, sizeof path, "%s/history.%d", variant, rank);
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        FILE *file = fopen(path, "a");
        REQUIRE(file);
        fprintf(file, "%d %.17g\n", step, value);
        REQUIRE(fclose(file) == 0);
    }
    return finalize_model();
}
