#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    mkdir(argv[1], 0755);
    if (chdir(argv[1]) || MPI_File_open(MPI_COMM_WORLD, "history", MPI_MODE_CREATE | MPI_MODE_RDWR,
                                        MPI_INFO_NULL, &file))
        MPI_Abort(MPI_COMM_WORLD, 9);
    for (int step = 0; step < 80; step++) {
        wait_at_gate(step);
        MPI_File_write_at(file, 8 * step + 4 * rank, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(atoi(argv[2]));
    }
    MPI_File_close(&file);
    if (rank == 0) puts("finished");
    MPI_Finalize();
}
