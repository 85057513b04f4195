/* The last rank makes no MPI call while $THROTTLE_FILE exists, and the others wait for it. */
#include "common.h"

/* More than the exchanges before which the ranks wait without a guard. */
enum { SILENT_STEP = 300 };

static int is_throttled(void) { return access(getenv("THROTTLE_FILE"), F_OK) == 0; }

/* No rollback undoes the hang once a cut has saved it. */
static void hang_in_first_generation(int is_spinning) {
    if (!is_throttled() || strcmp(getenv("RESPARE_GENERATION"), "0")) return;
    for (;;)
        if (!is_spinning) pause();
}

static void run_steps(void (*run_silently)(int), int argument, int is_polling) {
    for (step = 0; step < SILENT_STEP + 10; finish_step(), usleep(1000)) {
        int value, result, is_complete = !is_polling;
        MPI_Request request;
        fill_values(&value, 1);
        if (step == SILENT_STEP && rank == rank_count - 1) run_silently(argument);
        if (is_polling) MPI_Iallreduce(&value, &result, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
        else MPI_Allreduce(&value, &result, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        while (!is_complete) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), usleep(100);
        RECORD(result);
    }
}

static void wait_for_release(int microseconds) {
    while (is_throttled()) usleep(microseconds);
}

static void run_spinning_rank(void) { run_steps(hang_in_first_generation, 1, 0); }
static void run_blocked_rank(void) { run_steps(hang_in_first_generation, 0, 1); }
static void run_long_step(void) { run_steps(wait_for_release, 50000, 1); }

MAIN(VARIANT(spinning_rank), VARIANT(blocked_rank), VARIANT(long_step))
