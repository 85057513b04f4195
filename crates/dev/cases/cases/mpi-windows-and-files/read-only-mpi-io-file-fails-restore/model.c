#include <sys/stat.h>
#include "gate.h"

enum { STEP_COUNT = 80 };

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, "history", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && !getenv("CONTROL")) chmod("history", 0444);
    for (int step = 0; step < STEP_COUNT; step++) {
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_File_write_at(file, (step * rank_count + rank) * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        usleep(5000);
    }
    MPI_File_close(&file);
    MPI_Finalize();
    return 0;
}
