/* Each rank rewrites its own files until the file argv[1] exists. All of its NFS requests are idempotent. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0, is_released = 0; !is_released; step++) {
        char path[64];
        snprintf(path, sizeof path, "field-%d-%d", rank, step % 4);
        FILE *file = fopen(path, "w");
        REQUIRE(file && fprintf(file, "step %d\n", step) > 0 && fclose(file) == 0);
        advance_model();
        is_released = access(argv[1], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return finalize_model();
}
