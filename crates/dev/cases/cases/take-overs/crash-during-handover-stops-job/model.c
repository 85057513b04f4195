#include "unmodified.h"

/* Prolongs the handover. */
char state[256 << 20];

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    memset(state, 1 + rank, sizeof state);
    for (int step = 0; step < 200; step++) advance_model();
    return finalize_model();
}
