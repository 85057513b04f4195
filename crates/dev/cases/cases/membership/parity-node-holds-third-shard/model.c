#include "unmodified.h"

char state[24 << 20];

/* Runs until the case interrupts the job. */
int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    memset(state, 1 + rank, sizeof state);
    for (;;) advance_model();
}
