/* From step argv[1] on, appends a line per step to the file argv[2]. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        if (step < strtoul(argv[1], NULL, 10)) continue;
        FILE *file = fopen(argv[2], "a");
        REQUIRE(file && fprintf(file, "%.17g\n", value) > 0 && fclose(file) == 0);
    }
    return finalize_model();
}
