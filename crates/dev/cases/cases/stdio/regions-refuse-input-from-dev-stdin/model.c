/* Rank 0 reads its whole input file argv[1] in the initialization, and closes it. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    double parameter = 0;
    if (!rank) {
        FILE *input = fopen(argv[1], "r");
        REQUIRE(input && fscanf(input, "%lf", &parameter) == 1 && fgetc(input) == '\n' && fgetc(input) == EOF);
        fclose(input);
    }
    restore_model();
    for (; step < 60; step++) {
        checkpoint_model();
        advance_model();
    }
    if (!rank) printf("parameter %g\n", parameter);
    return finalize_model();
}
