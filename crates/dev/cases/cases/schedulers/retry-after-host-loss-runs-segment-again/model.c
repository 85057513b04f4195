/* Each rank prints a line per step. Rank 0 appends one line per start to the file `segments`. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *segments = rank == 0 ? fopen("segments", "a") : NULL;
    if (segments) REQUIRE(fputs("segment\n", segments) >= 0 && fclose(segments) == 0);
    for (int step = 0; step < 40; step++) {
        advance_model();
        /* The text exceeds the size at which a journal drops what has been printed. */
        printf("rank %d step %d %.17g %*s\n", rank, step, value, 40000, "");
    }
    return finalize_model();
}
