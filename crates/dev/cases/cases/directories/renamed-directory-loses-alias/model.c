/* Appends one line per step to the file that its argument names. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        FILE *file = fopen(argv[1], "a");
        REQUIRE(file);
        fprintf(file, "%d\n", step);
        REQUIRE(fclose(file) == 0);
    }
    return finalize_model();
}
