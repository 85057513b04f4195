/* A deterministic program that prints its run time in whole seconds. */
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double read_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

int main(int argc, char **argv) {
    int rank, sum = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    double start = read_seconds();
    for (int step = 0; step < 100; step++) {
        usleep(20000);
        sum = sum % 1000 + step;
        MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("sum %d\n%s time: %d seconds\n", sum, argv[1], (int)(read_seconds() - start));
    return MPI_Finalize();
}
