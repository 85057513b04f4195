#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_File file;
    struct stat status;
    double stored_value;
    mkdir(argv[1], 0755);
    REQUIRE(!chdir(argv[1]));
    REQUIRE(!MPI_File_open(MPI_COMM_WORLD, "history", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    REQUIRE(!chdir(".."));
    for (int step = 0; step < STEP_COUNT; step++) {
        MPI_File_write_at(file, sizeof value * (rank_count * step + rank), &value, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
        advance_model();
    }
    MPI_File_read_at(file, sizeof value * (rank_count + rank), &stored_value, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Barrier(MPI_COMM_WORLD);
    REQUIRE(!chdir(argv[1]) && !stat("history", &status));
    if (rank == 0) printf("size=%ld stored_value=%.17g\n", status.st_size, stored_value);
    return finalize_model();
}
