/* With a gate at step 10, the program ends only after SIGTERM. */
#include <signal.h>

#include "unmodified.h"

static volatile sig_atomic_t is_terminated;

static void record_signal(int number) { is_terminated = number == SIGTERM; }

int main(int argc, char **argv) {
    signal(SIGTERM, record_signal);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20 || (getenv("GATE_FILE_10") && !is_terminated); step++) advance_model();
    return finalize_model();
}
