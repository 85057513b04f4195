#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = fopen(argv[1], "w");
    REQUIRE(file && fputs("mesh\n", file) >= 0 && !fclose(file));
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    return MPI_Finalize();
}
