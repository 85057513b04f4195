/* Each step adds the number in the file argv[1], which the initialization has read. */
#include "model.h"

int main(int argc, char **argv) {
    int forcing;
    initialize_model(argc, argv);
    FILE *file = fopen(argv[1], "r");
    REQUIRE(file && fscanf(file, "%d", &forcing) == 1 && fclose(file) == 0);
    value = 0;
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        value += forcing;
    }
    printf("%.0f\n", value);
    MPI_Finalize();
    return respare_finalize() < 0;
}
