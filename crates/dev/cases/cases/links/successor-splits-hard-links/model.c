/* model RELEASE_PATH: rank 0 appends to shared.log in each step, once 128 MiB, until RELEASE_PATH exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static char record[128 << 20];
    for (int step = 0, is_released = 0; !is_released; step++) {
        advance_model();
        is_released = access(argv[1], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank != 0) continue;
        FILE *file = fopen("shared.log", "a");
        REQUIRE(file && fwrite(record, step == 40 ? sizeof record : 100, 1, file) == 1 && !fclose(file));
    }
    return MPI_Finalize();
}
