/* Each rank prints one line per step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 900; step++) {
        advance_model();
        printf("step %d %.17g\n", step, value);
    }
    return finalize_model();
}
