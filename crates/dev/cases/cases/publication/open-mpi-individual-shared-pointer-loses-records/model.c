#include "gate.h"

enum { STEP_COUNT = 100, RECORD_BYTES = 16 };

int main(int argc, char **argv) {
    int rank;
    MPI_Info info;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Info_create(&info);
    if (getenv("USES_HINT")) MPI_Info_set(info, "OMPIO_SHAREDFP_RELAXED_ORDERING", "true");
    MPI_File_open(MPI_COMM_WORLD, "history", MPI_MODE_CREATE | MPI_MODE_WRONLY, info, &file);
    for (int step = 0; step < STEP_COUNT; step++) {
        char record[32];
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
        snprintf(record, sizeof record, "step %3d rank %d\n", step, rank);
        MPI_File_write_ordered(file, record, RECORD_BYTES, MPI_CHAR, MPI_STATUS_IGNORE);
        usleep(5000);
    }
    MPI_File_close(&file);
    MPI_Finalize();
    return 0;
}
