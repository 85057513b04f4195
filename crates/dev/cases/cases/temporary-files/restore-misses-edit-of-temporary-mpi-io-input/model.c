#include "unmodified.h"

int main(int argc, char **argv) {
    MPI_File forcing;
    int record;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &forcing) == MPI_SUCCESS);
    for (int step = 0; step < 4; step++) advance_model();
    REQUIRE(MPI_File_read_at(forcing, 8192, &record, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    printf("%d\n", record);
    MPI_File_close(&forcing);
    return MPI_Finalize();
}
