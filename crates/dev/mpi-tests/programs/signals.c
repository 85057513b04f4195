/* Counts SIGUSR1 and SIGUSR2 until SIGTERM, and then writes the counts to counts-RANK. */
#include "common.h"

#include <signal.h>
#include <time.h>

static volatile sig_atomic_t counts[NSIG];

/* Signals do not shorten it. */
static long step_nanoseconds;
/* The time between the last step and the writing of the counts. */
static unsigned restart_seconds;

static void count_signal(int number) { counts[number]++; }

static void compute_until_termination(void) {
    int previous_sum = -1;
    for (int minimum[3] = {0}; !minimum[2]; usleep(2000)) {
        struct timespec remaining = {0, step_nanoseconds};
        while (nanosleep(&remaining, &remaining)) {}
        int own[3] = {counts[SIGUSR1], counts[SIGUSR2], counts[SIGTERM]};
        MPI_Allreduce(own, minimum, 3, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
        if (rank == 0 && previous_sum != minimum[0] + minimum[1])
            fprintf(stderr, "all ranks have %d signals\n", previous_sum = minimum[0] + minimum[1]);
    }
    sleep(restart_seconds);
    char path[32];
    sprintf(path, "counts-%d", rank);
    FILE *file = fopen(path, "w");
    CHECK(file && fprintf(file, "%d %d %d", counts[SIGUSR1], counts[SIGUSR2], counts[SIGTERM]) && !fclose(file));
}

static void run_handlers(void) {
    /* The first epoch precedes the handlers. */
    for (int count = 0; count < 100; count++) MPI_Barrier(MPI_COMM_WORLD), usleep(5000);
    signal(SIGUSR1, count_signal), signal(SIGUSR2, count_signal), signal(SIGTERM, count_signal);
    compute_until_termination();
}

static void run_late_handlers(void) {
    for (int count = 0; count < 600; count++) MPI_Barrier(MPI_COMM_WORLD), usleep(5000);
    run_handlers();
}

static void wait_for_gate_file(void) {
    for (int is_open = 0; !is_open; usleep(5000)) {
        is_open = access(getenv("GATE_FILE"), F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    }
}

static void run_gated_handlers(void) {
    wait_for_gate_file();
    run_handlers();
}

/* Installs the handlers directly after a long step, which no cut can divide. It begins when the file
 * $GATE_FILE exists, so that the saved epoch is a later one than the first. */
static void run_handlers_after_long_step(void) {
    wait_for_gate_file();
    sleep(4);
    signal(SIGTERM, count_signal);
    if (rank == 0) fprintf(stderr, "the handler is installed\n");
    sleep(2);
    compute_until_termination();
}

static void count_as_termination(int number) { counts[SIGTERM]++; }

static void count_as_usr2(int number) { counts[SIGUSR2]++; }

/* Exchanges the meanings of SIGUSR2 and SIGTERM. */
static void run_until_usr2(void) {
    signal(SIGUSR1, count_signal), signal(SIGTERM, count_as_usr2);
    signal(SIGUSR2, count_as_termination);
    compute_until_termination();
}

static void run_slow_steps(void) {
    step_nanoseconds = 200000000;
    run_handlers();
}

static void run_slow_restart(void) {
    restart_seconds = 3;
    run_handlers();
}

static void run_no_handlers(void) { compute_until_termination(); }

MAIN(VARIANT(handlers), VARIANT(late_handlers), VARIANT(handlers_after_long_step),
     VARIANT(until_usr2), VARIANT(slow_steps), VARIANT(gated_handlers),
     VARIANT(slow_restart), VARIANT(no_handlers))
