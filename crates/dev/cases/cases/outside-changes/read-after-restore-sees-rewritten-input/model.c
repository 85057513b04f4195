/* Reads a parameter after respare_restore, and writes the next job's parameter at step 30. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    double damping;
    FILE *file = fopen("parameter.txt", "r");
    REQUIRE(file && fscanf(file, "%lf", &damping) == 1 && !fclose(file));
    for (; step < 400; step++) {
        checkpoint_model();
        advance_model();
        value *= damping;
        if (rank == 0 && step == 30)
            REQUIRE((file = fopen("parameter.txt", "w")) && fputs("0.98\n", file) >= 0 && !fclose(file));
    }
    if (rank == 0) printf("damping=%g\n", damping);
    MPI_Finalize();
    return respare_finalize() < 0;
}
