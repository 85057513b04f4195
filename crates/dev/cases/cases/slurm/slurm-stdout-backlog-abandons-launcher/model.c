/* In each of the steps 200 to 299, rank 1 prints argv[1] lines of 1,000 bytes. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 1300; step++) {
        advance_model();
        if (rank != 1 || step / 100 != 2) continue;
        for (int line = 0; line < atoi(variant); line++) printf("%999d\n", step);
        usleep(50000);
    }
    return finalize_model();
}
