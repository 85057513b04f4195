/* model NAME RELEASE_PATH: rewrites 1 MiB of state and appends to the file NAME in each step, until RELEASE_PATH exists. */
#include "unmodified.h"

enum { WORD_COUNT = 1 << 17 };
uint64_t state[WORD_COUNT];

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = fopen(argv[1], "w");
    for (int step = 1; access(argv[2], F_OK); step++) {
        for (size_t index = 0; index < WORD_COUNT; index++) state[index] = (index + step) * 6364136223846793005UL;
        REQUIRE(fprintf(file, "%d\n", step) > 0 && !fflush(file));
        advance_model();
        usleep(200000);
    }
    return MPI_Finalize();
}
