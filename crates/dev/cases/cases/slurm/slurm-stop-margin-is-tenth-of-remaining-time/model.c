/* Rank 0 prints a line to stderr for each SIGUSR1, and the model continues. */
#include <signal.h>
#include "unmodified.h"

static void report_signal(int number) {
    static const char line[] = "model received SIGUSR1\n";
    if (rank == 0 && write(STDERR_FILENO, line, sizeof line - 1) < 0) _exit(number);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    signal(SIGUSR1, report_signal);
    for (;;) advance_model();
}
