/* Prints the time of MPI calls that involve no other rank. Run it with one rank under `mpiexec` and
 * under `respare run`: the difference is the cost of the wrappers. */
#include <mpi.h>
#include <stdio.h>
#include <time.h>

enum { BATCH_COUNT = 300, BATCH_SIZE = 2000 };

static double read_nanoseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

/* Reports the fastest batch, which other processes have disturbed the least. */
#define MEASURE(name, call_count, ...)                                       \
    do {                                                                     \
        double fastest = 1e18;                                               \
        for (int batch = 0; batch < BATCH_COUNT; batch++) {                  \
            double start = read_nanoseconds();                               \
            for (int index = 0; index < BATCH_SIZE; index++) { __VA_ARGS__; } \
            double elapsed = read_nanoseconds() - start;                     \
            if (elapsed < fastest) fastest = elapsed;                        \
        }                                                                    \
        printf("%-20s %6.1f ns per call\n", name, fastest / BATCH_SIZE / call_count); \
    } while (0)

int main(void) {
    int value = 1, result, flag, rank;
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Init(NULL, NULL);
    MEASURE("Comm_rank", 1, MPI_Comm_rank(world, &rank));
    MEASURE("Wtime", 1, MPI_Wtime());
    MEASURE("Type_size", 1, MPI_Type_size(MPI_INT, &result));
    MEASURE("Iprobe", 1, MPI_Iprobe(rank, 0, world, &flag, statuses));
    MEASURE("Allreduce", 1, MPI_Allreduce(&value, &result, 1, MPI_INT, MPI_SUM, world));
    MEASURE("Iallreduce,Wait", 2, MPI_Iallreduce(&value, &result, 1, MPI_INT, MPI_SUM, world, requests),
            MPI_Wait(requests, statuses));
    MEASURE("Bcast", 1, MPI_Bcast(&value, 1, MPI_INT, 0, world));
    MEASURE("Sendrecv", 1, MPI_Sendrecv(&value, 1, MPI_INT, rank, 0, &result, 1, MPI_INT, rank, 0, world, statuses));
    MEASURE("Irecv,Send,Wait", 3, MPI_Irecv(&result, 1, MPI_INT, rank, 0, world, requests),
            MPI_Send(&value, 1, MPI_INT, rank, 0, world), MPI_Wait(requests, statuses));
    MEASURE("Isend,Recv,Wait", 3, MPI_Isend(&value, 1, MPI_INT, rank, 0, world, requests),
            MPI_Recv(&result, 1, MPI_INT, rank, 0, world, statuses), MPI_Wait(requests, statuses));
    MEASURE("Irecv,Isend,Waitall", 3, MPI_Irecv(&result, 1, MPI_INT, rank, 0, world, requests),
            MPI_Isend(&value, 1, MPI_INT, rank, 0, world, requests + 1), MPI_Waitall(2, requests, statuses));
    return MPI_Finalize();
}
