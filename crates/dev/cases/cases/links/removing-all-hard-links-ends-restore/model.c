/* Rank 0 opens "restart", removes that name and its hard link "latest", and keeps using the descriptor. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = rank == 0 ? open("restart", O_RDWR | O_APPEND) : -1;
    if (rank == 0) REQUIRE(descriptor >= 0 && !unlink("restart") && !unlink("latest"));
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        if (rank == 0) REQUIRE(dprintf(descriptor, "%d\n", step) > 0);
    }
    char content[4096] = "";
    if (rank == 0) REQUIRE(pread(descriptor, content, sizeof content - 1, 0) > 0 && puts(content) >= 0);
    return finalize_model();
}
