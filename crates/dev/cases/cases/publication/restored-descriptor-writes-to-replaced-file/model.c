/* Keeps `log` open, and writes one line before and one after 20 steps. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = fopen("log", "w");
    REQUIRE(file && fputs("first\n", file) >= 0 && !fflush(file));
    REQUIRE(puts("started") >= 0 && !fflush(stdout));
    for (int step = 0; step < 20; step++) advance_model();
    REQUIRE(fputs("second\n", file) >= 0 && !fclose(file));
    return MPI_Finalize();
}
