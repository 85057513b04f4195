/* Rank 0 appends a line per step to ocean.output, and overwrites work/time.step, as NEMO does. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int log_descriptor = rank == 0 ? open("ocean.output", O_WRONLY | O_CREAT, 0644) : -1;
    int step_descriptor = rank == 0 ? open("work/time.step", O_WRONLY | O_CREAT, 0644) : -1;
    for (int step = 0; step < 30; step++) {
        advance_model();
        if (rank != 0) continue;
        REQUIRE(dprintf(log_descriptor, "step %d\n", step) > 0);
        REQUIRE(lseek(step_descriptor, 0, SEEK_SET) == 0 && dprintf(step_descriptor, "%02d\n", step) > 0);
    }
    return finalize_model();
}
