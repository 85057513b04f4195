/* Seeks from the end of a read-only view whose displacements are 0, 1, 1, 2, 2, 3 and so on, and reads two points per step. */
#define STEP_COUNT 60
#include "unmodified.h"

int main(int argc, char **argv) {
    MPI_File file;
    MPI_Datatype interval_type, file_type;
    int points[10 * STEP_COUNT];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int index = 0; index < 10 * STEP_COUNT; index++) points[index] = index;
    if (rank == 0) {
        FILE *stream = fopen("input", "w");
        REQUIRE(stream && fwrite(points, sizeof points, 1, stream) == 1 && fclose(stream) == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Type_contiguous(2, MPI_INT, &interval_type);
    MPI_Type_create_resized(interval_type, 0, sizeof(int), &file_type);
    MPI_Type_commit(&file_type);
    REQUIRE(MPI_File_open(MPI_COMM_WORLD, "input", MPI_MODE_RDONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    REQUIRE(MPI_File_set_view(file, 0, MPI_INT, file_type, "native", MPI_INFO_NULL) == MPI_SUCCESS);
    REQUIRE(MPI_File_seek(file, -4 * STEP_COUNT, MPI_SEEK_END) == MPI_SUCCESS);
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        REQUIRE(MPI_File_read(file, points, 2, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        if (rank == 0) printf("%d %d\n", points[0], points[1]);
    }
    MPI_File_close(&file);
    return finalize_model();
}
