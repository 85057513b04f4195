/* Rank 0 writes one line per step to the file argv[1]. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *log = rank ? NULL : fopen(argv[1], "w");
    REQUIRE(rank || log);
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        if (log) fprintf(log, "%d %a\n", step, value);
    }
    REQUIRE(!log || !fclose(log));
    return finalize_model();
}
