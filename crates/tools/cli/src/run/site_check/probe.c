/* The MPI program of `respare check-site`. Usage: probe STEP_COUNT GATE_FILE STEP_FILE
 * It waits at half of its steps while GATE_FILE exists. Rank 0 writes the number of each step to STEP_FILE. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* A message of this length takes the network's path for large transfers. */
enum { VALUE_COUNT = 1 << 17, STEP_MICROSECONDS = 10000 };
static long sent[VALUE_COUNT], received[VALUE_COUNT];

int main(int argc, char **argv) {
    int rank, rank_count, has_message, step_count = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    FILE *steps = rank == 0 ? fopen(argv[3], "w") : NULL;
    int next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
    for (int step = 0; step < step_count; step++) {
        while (step == step_count / 2 && access(argv[2], F_OK) == 0) {
            /* A rank takes part in a checkpoint within any call of MPI. */
            MPI_Iprobe(0, 0, MPI_COMM_SELF, &has_message, MPI_STATUS_IGNORE);
            usleep(STEP_MICROSECONDS);
        }
        for (long index = 0; index < VALUE_COUNT; index++) sent[index] += rank + index;
        MPI_Sendrecv(sent, VALUE_COUNT, MPI_LONG, next, 0, received, VALUE_COUNT, MPI_LONG, previous, 0, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        int error_count = 0;
        for (long index = 0; index < VALUE_COUNT; index++) error_count += received[index] != (step + 1) * (previous + index);
        MPI_Allreduce(MPI_IN_PLACE, &error_count, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (steps) fprintf(steps, error_count ? "%d has wrong messages\n" : "%d\n", step);
        if (steps) fflush(steps);
        usleep(STEP_MICROSECONDS);
    }
    if (steps) fclose(steps);
    return MPI_Finalize();
}
