#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = rank == 0 ? fopen(argv[1], "a") : NULL;
    if (rank == 0) REQUIRE(file && fputs("entry of the job\n", file) >= 0 && !fclose(file));
    for (int step = 0; step < 500; step++) advance_model();
    return finalize_model();
}
