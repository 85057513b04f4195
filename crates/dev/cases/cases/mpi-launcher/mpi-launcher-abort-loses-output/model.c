/* Rank 1 writes a diagnostic and calls MPI_Abort, or `exit` for the variant "exit". */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 30; step++) advance_model();
    if (rank == 1) {
        FILE *file = fopen("diagnostic", "w");
        REQUIRE(file && fputs("unstable\n", file) >= 0 && fclose(file) == 0);
        REQUIRE(puts("CFL condition violated") >= 0 && fflush(stdout) == 0);
        if (is_variant("exit")) exit(7);
        MPI_Abort(MPI_COMM_WORLD, 7);
    }
    for (int step = 0; step < 300; step++) advance_model();
    return finalize_model();
}
