/* Rank 0 prints 100 numbered lines per step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) {
        for (int line = 0; !rank && line < 100; line++) printf("line %06d %0200d\n", 100 * step + line, 0);
        fflush(stdout);
        advance_model();
    }
    return MPI_Finalize();
}
