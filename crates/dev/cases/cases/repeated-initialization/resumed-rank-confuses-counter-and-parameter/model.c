/* Reads a number after respare_restore, and then writes its successors to the same file. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    int number, appends = strcmp(variant, "append") == 0;
    FILE *file = fopen("number", "r");
    REQUIRE(file && fscanf(file, "%d", &number) == 1 && !fclose(file));
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        if (step >= (appends ? 1 : 2)) continue;
        file = fopen("number", appends ? "a" : "w");
        REQUIRE(file && fprintf(file, "%d\n", 6 + (int)step) > 0 && !fclose(file));
    }
    printf("%d\n", number);
    MPI_Finalize();
    return respare_finalize() < 0;
}
