/* After respare_restore, reads a path from its configuration, and an optional offset from the file at that path. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    char path[4096];
    snprintf(path, sizeof path, "configuration.%d", rank);
    FILE *file = fopen(path, "r");
    REQUIRE(file && fscanf(file, "offset_path= %4095s", path) == 1);
    fclose(file);
    double offset = 0;
    if ((file = fopen(path, "r"))) {
        REQUIRE(fscanf(file, "%lf", &offset) == 1);
        fclose(file);
    }
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
    }
    value += offset;
    return finalize_model();
}
