#include "unmodified.h"

int main(int argc, char **argv) {
    /* Incompressible, and present in the first epoch. */
    static long state[1 << 20];
    for (size_t index = 0; index < sizeof state / sizeof *state; index++) state[index] = random() << 32 | random();
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20; step++) advance_model();
    value += state[rank] % 2;
    return finalize_model();
}
