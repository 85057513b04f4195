/* Ranks 0 and 1 each write their digit at the offset `rank` of two shared files. */
#include "model.h"

static void write_digit(const char *name, int mode) {
    char path[RESPARE_MAX_PATH], digit = '0' + rank;
    REQUIRE(respare_get_output_path(name, mode | RESPARE_OUTPUT_SHARED, path, sizeof path) == 0);
    int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
    REQUIRE(pwrite(descriptor, &digit, 1, rank) == 1 && close(descriptor) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    checkpoint_model();
    if (rank != 0) MPI_Barrier(MPI_COMM_WORLD);
    if (rank < 2) write_digit("created", RESPARE_OUTPUT_CREATE), write_digit("appended", RESPARE_OUTPUT_APPEND);
    int finalizes_early = rank == 0 && !getenv("CONTROL");
    if (finalizes_early) REQUIRE(respare_finalize() == 0);
    if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!finalizes_early) REQUIRE(respare_finalize() == 0);
    return MPI_Finalize();
}
