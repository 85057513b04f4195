/* Runs until a rank gets SIGTERM, and then writes a restart file. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = 1; }

int main(int argc, char **argv) {
    signal(SIGTERM, record_signal);
    MPI_Init(&argc, &argv);
    int rank, must_stop = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!must_stop) {
        usleep(20000);
        must_stop = has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) fclose(fopen("restart", "w"));
    return MPI_Finalize();
}
