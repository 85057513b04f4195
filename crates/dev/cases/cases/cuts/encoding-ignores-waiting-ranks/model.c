/* The ranks take turns at a long step, for which the others wait in MPI_Allreduce. A timer signal interrupts those waits.
 * Each step verifies and changes a part of the state. */
#include <signal.h>
#include <sys/time.h>

#include "unmodified.h"

enum { PART_COUNT = 64, PART_WORDS = 16384 };
static uint64_t state[PART_COUNT][PART_WORDS];

static void ignore_signal(int number) { (void)number; }

static uint64_t compute_word(long step, int index) { return step < 0 ? 0 : (step * PART_WORDS + index + rank) * 0x9e3779b97f4a7c15; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal, .sa_flags = SA_RESTART}, NULL));
    REQUIRE(!setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL));
    /* Only later calls block in the library. */
    for (int index = 0; index < 256; index++) MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    for (long step = 0;; step++) {
        for (int index = 0; index < PART_WORDS; index++) {
            REQUIRE(state[step % PART_COUNT][index] == compute_word(step - PART_COUNT, index));
            state[step % PART_COUNT][index] = compute_word(step, index);
        }
        if (step % rank_count == rank) sleep_one_step();
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    }
}
