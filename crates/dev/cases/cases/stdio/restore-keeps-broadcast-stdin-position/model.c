#include "model.h"

int main(int argc, char **argv) {
    long number;
    double sum;
    initialize_model(argc, argv);
    FILE *input = is_variant("regions") ? fopen("/dev/stdin", "r") : stdin;
    REQUIRE(setvbuf(input, NULL, _IONBF, 0) == 0);
    value = 0;
    for (restore_model(); step < 10; step++) {
        checkpoint_model();
        if (fscanf(input, "%ld", &number) == 1) value += number;
    }
    MPI_Reduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%.0f\n", sum);
    MPI_Finalize();
    return respare_finalize() < 0;
}
