/* Rank 0 writes 1 MiB to stderr in each of 12 steps, which takes some milliseconds. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 12; step++) {
        for (int line = 0; !rank && line < 1024; line++) fprintf(stderr, "debug %01017d\n", line);
        advance_model();
    }
    return finalize_model();
}
