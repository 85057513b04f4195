/* Makes no MPI call between step 30 and the creation of the file argv[1]. */
#include "unmodified.h"
#include <signal.h>

static volatile sig_atomic_t signal_count;
static void count_signal(int number) { signal_count++; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 30; step++) advance_model();
    for (int index = 0; index < 300; index++) usleep(10000);
    signal(SIGUSR2, count_signal);
    fputs("handler is installed\n", stderr);
    while (!signal_count) usleep(10000);
    fputs("signal is handled\n", stderr);
    while (access(argv[1], F_OK)) usleep(10000);
    advance_model();
    if (rank == 0) printf("signal_count=%d\n", signal_count);
    return MPI_Finalize();
}
