/* Reads a parameter after it has restored its regions. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    double damping;
    FILE *file = fopen("parameter.txt", "r");
    REQUIRE(file && fscanf(file, "%lf", &damping) == 1 && !fclose(file));
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        value *= damping;
    }
    return finalize_model();
}
