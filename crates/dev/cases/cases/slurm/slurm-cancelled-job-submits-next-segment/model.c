/* Makes steps until SIGTERM, and then exits with status 0, as a model does after it has written its restart. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t has_signal;

static void record_signal(int number) { has_signal = 1; }

int main(int argc, char **argv) {
    signal(SIGTERM, record_signal);
    MPI_Init(&argc, &argv);
    for (int step = 1, must_stop = 0; !must_stop; step++) {
        usleep(100000);
        must_stop = has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        printf("step %d\n", step);
        fflush(stdout);
    }
    return MPI_Finalize();
}
