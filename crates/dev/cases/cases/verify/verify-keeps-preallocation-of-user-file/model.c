/* Extends the file argv[1] to 100 bytes; with CONTROL set, it uses ftruncate. */
#define STEP_COUNT 80
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = open(argv[1], O_RDWR);
    REQUIRE(!(getenv("CONTROL") ? ftruncate(descriptor, 100) : posix_fallocate(descriptor, 0, 100)));
    close(descriptor);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    return finalize_model();
}
