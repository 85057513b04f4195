/* Appends 20 blocks to `log`, syncs each, and creates a marker after it. */
#include "unmodified.h"

static void append_block(const char *path) {
    static char block[8192];
    int descriptor = open(path, O_WRONLY | O_APPEND);
    REQUIRE(write(descriptor, memset(block, 'x', sizeof block), sizeof block) == sizeof block && !fsync(descriptor) && !close(descriptor));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 1; step <= 20; step++) {
        char name[32];
        append_block("log");
        sprintf(name, "step.%d", step);
        REQUIRE(!close(creat(name, 0644)));
    }
    return MPI_Finalize();
}
