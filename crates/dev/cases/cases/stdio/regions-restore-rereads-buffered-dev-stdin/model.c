/* The initialization opens /dev/stdin and reads a header. Each step adds the next number of that stream to the state. */
#include "model.h"

int main(int argc, char **argv) {
    long number;
    initialize_model(argc, argv);
    FILE *file = fopen("/dev/stdin", "r");
    REQUIRE(file && fscanf(file, "%ld", &number) == 1);
    value = 0;
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        REQUIRE(fscanf(file, "%ld", &number) == 1);
        value += number;
    }
    printf("%.0f\n", value);
    MPI_Finalize();
    return respare_finalize() < 0;
}
