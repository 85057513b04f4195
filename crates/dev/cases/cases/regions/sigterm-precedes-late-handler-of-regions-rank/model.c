/* Uses regions. Each process installs its SIGTERM handler after it has computed 500 steps of 50 ms, as a library does at its
 * first output. The program stops in order at that signal. */
#include <mpi.h>
#include <respare.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

enum { HANDLER_STEP_COUNT = 500 };
static volatile sig_atomic_t has_signal;

static void record_signal(int number) { has_signal = number; }

int main(int argument_count, char **arguments) {
    int rank, is_stopping = 0;
    uint64_t step = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    for (int step_count = 0; !is_stopping; step_count++, step++) {
        if (respare_checkpoint(step) < 0) return 1;
        if (step_count == HANDLER_STEP_COUNT) signal(SIGTERM, record_signal);
        usleep(50000);
        is_stopping = has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &is_stopping, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (!rank) fprintf(stderr, "step count %d\n", step_count);
    }
    if (!rank) puts("stopped in order");
    if (respare_finalize() < 0) return 1;
    return MPI_Finalize();
}
