/* Rank 0 appends to the removed file "restart". From step 110 on, it also appends to its link "latest". */
#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = rank == 0 ? open("restart", O_WRONLY | O_APPEND) : -1;
    if (rank == 0) REQUIRE(descriptor >= 0 && !unlink("restart"));
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        if (rank != 0) continue;
        REQUIRE(dprintf(descriptor, "%d %.17g\n", step, value) > 0);
        if (step < 110 || step % 10) continue;
        struct stat status;
        FILE *file = fopen("latest", "a");
        REQUIRE(file && !stat("latest", &status) && fprintf(file, "size=%ld\n", status.st_size) > 0 && !fclose(file));
    }
    return finalize_model();
}
