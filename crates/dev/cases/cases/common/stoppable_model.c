/* Writes the file `restart` after its last step, or after SIGUSR1. With an argument, it runs until that signal. */
#include <signal.h>

#include "unmodified.h"

static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = number; }

int main(int argc, char **argv) {
    signal(SIGUSR1, record_signal);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    fprintf(stderr, "rank %d has started\n", rank);
    int is_stopped = 0;
    for (int step = 0; (argc > 1 || step < STEP_COUNT) && !is_stopped; step++) {
        advance_model();
        is_stopped = has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &is_stopped, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    FILE *restart = rank == 0 ? fopen("restart", "a") : NULL;
    if (restart) REQUIRE(fputs(is_stopped ? "stopped\n" : "complete\n", restart) >= 0 && fclose(restart) == 0);
    return finalize_model();
}
