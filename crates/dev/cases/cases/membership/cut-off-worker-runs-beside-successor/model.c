/* Prints the time of each of its 200 steps on stderr, which no rollback hides. */
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    for (int step = 0; step < 200; step++) {
        struct timespec now;
        MPI_Barrier(MPI_COMM_WORLD);
        clock_gettime(CLOCK_REALTIME, &now);
        fprintf(stderr, "step_time=%ld.%09ld\n", now.tv_sec, now.tv_nsec);
        usleep(50000);
    }
    return MPI_Finalize();
}
