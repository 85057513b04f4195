/* The idle last rank passes its second short reduction before a barrier on another communicator, the others after it. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm workers, duplicate;
    int is_idle = rank == rank_count - 1, sum = 0;
    MPI_Comm_split(MPI_COMM_WORLD, is_idle, rank, &workers);
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, duplicate);
    if (is_idle) MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, duplicate);
    for (int step = 0; step < 500 && !is_idle; step++) {
        wait_at_gate(step);
        MPI_Barrier(workers);
        if (step == 350 && rank == 0) fprintf(stderr, "step 350\n");
        sleep_one_step();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (!is_idle) MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, duplicate);
    if (rank == 0) printf("sum=%d\n", sum);
    return MPI_Finalize();
}
