/* Rewrites `request`, and then waits at the gate of step 1. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    FILE *file = fopen("request", "w");
    REQUIRE(file && fputs("new\n", file) >= 0 && !fclose(file));
    advance_model();
    return MPI_Finalize();
}
