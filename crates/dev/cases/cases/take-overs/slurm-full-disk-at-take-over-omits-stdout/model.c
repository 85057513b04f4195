/* Has 32 MiB of constant state that does not pack. Each rank prints 4,000 lines before the reduction of each of 5 steps. */
#include "unmodified.h"

enum { WORD_COUNT = 4 << 20 };
uint64_t state[WORD_COUNT];

int main(int argc, char **argv) {
    for (size_t index = 1; index < WORD_COUNT; index++) state[index] = state[index - 1] * 6364136223846793005UL + 1;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 5; step++) {
        for (int line = 0; line < 4000; line++) printf("rank %d step %d line %d\n", rank, step, line);
        fflush(stdout);
        advance_model();
    }
    return MPI_Finalize();
}
