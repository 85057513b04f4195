/* The handler of SIGUSR1 sums a local array over all ranks and prints it. It waits in MPI at the gate of step 1. */
#include <signal.h>
#include <sys/time.h>

#include "unmodified.h"

enum { SIGNAL_STACK_BYTES = 1 << 20, CELL_COUNT = 64, LINE_BYTES = 1024, TIMER_MICROSECONDS = 1000 };

static void handle_timer(int signal_number) {
    volatile char line[LINE_BYTES];
    for (int index = 0; index < LINE_BYTES; index++) line[index] = signal_number;
}

static void write_restart(int signal_number) {
    long cells[CELL_COUNT], sums[CELL_COUNT], total = 0;
    for (int index = 0; index < CELL_COUNT; index++) cells[index] = index + rank;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fprintf(stderr, "handler of signal %d is running\n", signal_number);
    wait_at_gate(1);
    MPI_Allreduce(cells, sums, CELL_COUNT, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    for (int index = 0; index < CELL_COUNT; index++) total ^= sums[index] + index;
    if (rank == 0) printf("restart %ld\n", total);
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    exit(MPI_Finalize());
}

static void install_handler(int signal_number, void (*handler)(int), int flags) {
    REQUIRE(sigaction(signal_number, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART | flags}, NULL) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(sigaltstack(&(stack_t){.ss_sp = malloc(SIGNAL_STACK_BYTES), .ss_size = SIGNAL_STACK_BYTES}, NULL) == 0);
    install_handler(SIGUSR1, write_restart, SA_ONSTACK);
    install_handler(SIGALRM, handle_timer, is_variant("alternate_stack") ? SA_ONSTACK : 0);
    struct timeval period = {.tv_usec = TIMER_MICROSECONDS};
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL) == 0);
    return raise(SIGUSR1);
}
