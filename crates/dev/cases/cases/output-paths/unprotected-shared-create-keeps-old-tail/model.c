/* In each of 20 steps, the ranks write one record of one double each, which replaces field.bin. */
#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH];
    initialize_model(argc, argv);
    for (; step < 20; step++) {
        checkpoint_model();
        advance_model();
        MPI_File file;
        REQUIRE(respare_get_output_path("field.bin", RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED, path, sizeof path) == 0);
        REQUIRE(MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
        MPI_File_write_at_all(file, rank * sizeof value, &value, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    return finalize_model();
}
