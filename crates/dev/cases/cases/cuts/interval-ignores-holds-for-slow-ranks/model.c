/* Ranks 0 and 1 run steps of 10 ms until the gate of step 1000 opens. Ranks 2 and 3 poll for the final message in turns,
 * each once per second of the host's clock, so that no cut finds both in MPI. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm solver;
    MPI_Comm_split(MPI_COMM_WORLD, rank >= 2, rank, &solver);
    for (int is_running = rank < 2; is_running; usleep(10000)) {
        is_running = access(get_gate_path(1000), F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_running, 1, MPI_INT, MPI_MAX, solver);
    }
    if (rank < 2) MPI_Send(NULL, 0, MPI_INT, rank + 2, 0, MPI_COMM_WORLD);
    for (int has_message = rank < 2; !has_message; MPI_Iprobe(rank - 2, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE)) {
        struct timespec time;
        clock_gettime(CLOCK_REALTIME, &time);
        time = (struct timespec){time.tv_sec + (rank == 2 || time.tv_nsec >= 500000000), rank == 2 ? 0 : 500000000};
        while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, NULL)) {}
    }
    if (rank >= 2) MPI_Recv(NULL, 0, MPI_INT, rank - 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
