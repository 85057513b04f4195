/* Writes one record per step through a file pointer of MPI-IO. The argument is the pattern. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "respare.h"

#define IS_PATTERN(name) (strcmp(arguments[1], name) == 0)

int main(int argument_count, char **arguments) {
    uint64_t first_step = 0;
    MPI_File file;
    MPI_Init(&argument_count, &arguments);
    if (respare_init() < 0 || respare_restore(&first_step) < 0) return 1;
    int mode = MPI_MODE_WRONLY | MPI_MODE_CREATE | (IS_PATTERN("append") ? MPI_MODE_APPEND : 0);
    if (!IS_PATTERN("lazy")) MPI_File_open(MPI_COMM_WORLD, "log", mode, MPI_INFO_NULL, &file);
    for (uint64_t step = first_step; step < 60; step++) {
        if (respare_checkpoint(step) < 0) return 1;
        char record[16];
        snprintf(record, sizeof record, "%07d\n", (int)step);
        if (IS_PATTERN("lazy") && step == first_step)
            MPI_File_open(MPI_COMM_WORLD, "log", mode, MPI_INFO_NULL, &file);
        if (IS_PATTERN("seek") && step == first_step) MPI_File_seek(file, 8 * step, MPI_SEEK_SET);
        if (IS_PATTERN("view"))
            MPI_File_set_view(file, 8 * step, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
        if (IS_PATTERN("ordered") || IS_PATTERN("append"))
            MPI_File_write_ordered(file, record, 8, MPI_CHAR, MPI_STATUS_IGNORE);
        else
            MPI_File_write_all(file, record, 8, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    int status = respare_finalize();
    MPI_Finalize();
    return status < 0;
}
