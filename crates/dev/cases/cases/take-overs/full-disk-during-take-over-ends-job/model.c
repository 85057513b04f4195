/* Has 32 MiB of constant state that does not pack. Each rank prints one line in each of 60 steps. */
#include "unmodified.h"

enum { WORD_COUNT = 4 << 20 };
uint64_t state[WORD_COUNT];

int main(int argc, char **argv) {
    for (size_t index = 1; index < WORD_COUNT; index++) state[index] = state[index - 1] * 6364136223846793005UL + 1;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 60; step++) {
        advance_model();
        printf("rank %d step %d value %a\n", rank, step, value);
        fflush(stdout);
    }
    return finalize_model();
}
