/* Runs 60 steps with one reduction each, and exits with the status argv[1]. Each line of stdout spans a step. Rank 0 appends
 * every sum to sums.txt, and writes the number of SIGUSR2 signals that it has received to signals.txt. */
#include <signal.h>

#include "gate.h"

static volatile sig_atomic_t signal_count;

static void count_signal(int number) { signal_count++; }

int main(int argc, char **argv) {
    int rank;
    unsigned long sum = 0;
    signal(SIGUSR2, count_signal);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *sums = rank == 0 ? fopen("sums.txt", "w") : NULL;
    for (int step = 1; step <= 60; step++) {
        printf("rank %d step %d:", rank, step);
        fflush(stdout);
        wait_at_gate(step);
        sum = sum * 31 + step + rank;
        MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        printf(" %lu\n", sum);
        if (sums) fprintf(sums, "%lu\n", sum);
    }
    if (rank == 0) fprintf(fopen("signals.txt", "w"), "%d\n", signal_count);
    fflush(NULL);
    MPI_Finalize();
    return atoi(argv[1]);
}
