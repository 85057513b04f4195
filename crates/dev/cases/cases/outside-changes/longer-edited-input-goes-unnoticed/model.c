/* Reads a coefficient from the first line of a large input in its initialization. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    double coefficient;
    FILE *file = fopen("input", "r");
    REQUIRE(file && fscanf(file, "%lf", &coefficient) == 1);
    fclose(file);
    restore_model();
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
    }
    if (rank == 0) printf("coefficient=%g\n", coefficient);
    return finalize_model();
}
