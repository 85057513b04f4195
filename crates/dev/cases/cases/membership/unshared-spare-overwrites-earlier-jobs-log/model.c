/* model LABEL END_PATH: prints one line per step. It waits before step 20 until END_PATH exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 100; step++) {
        for (int is_waiting = step == 20; is_waiting; usleep(10000)) {
            is_waiting = access(argv[2], F_OK);
            MPI_Bcast(&is_waiting, 1, MPI_INT, 0, MPI_COMM_WORLD);
        }
        printf("%s rank %d step %d\n", argv[1], rank, step);
        fflush(stdout);
    }
    return MPI_Finalize();
}
