/* Writes enough files to prolong their publication, prints one line, and then only communicates. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20; step++) advance_model();
    for (int index = 0; index < 300; index++) {
        char name[32];
        sprintf(name, "result-%d-%d", rank, index);
        FILE *file = fopen(name, "w");
        REQUIRE(file && fputs(name, file) >= 0 && !fclose(file));
    }
    if (rank == 0) puts("results written");
    fflush(stdout);
    for (int step = 0; step < 5000; step++) advance_model();
    return finalize_model();
}
