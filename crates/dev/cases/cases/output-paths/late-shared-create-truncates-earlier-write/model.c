#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH];
    int mode = RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED;
    initialize_model(argc, argv);
    checkpoint_model();
    if (getenv("CONTROL")) REQUIRE(respare_get_output_path("log", mode, path, sizeof path) == 0);
    if (rank == 1) MPI_Finalize();
    while (rank == 1 && access("exited", F_OK)) usleep(1000);
    REQUIRE(respare_get_output_path("field.bin", mode, path, sizeof path) == 0);
    int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
    REQUIRE(pwrite(descriptor, "1", 1, rank) == 1 && close(descriptor) == 0);
    if (rank == 0) MPI_Finalize();
    return respare_finalize() < 0;
}
