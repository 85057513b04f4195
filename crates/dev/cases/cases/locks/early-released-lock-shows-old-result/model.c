/* Rewrites `result` under a lock, releases it, and then waits at the gate of step 2. */
#include <sys/file.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model(), advance_model();
    int lock = open("lock", O_RDWR);
    REQUIRE(lock >= 0 && !flock(lock, LOCK_EX));
    FILE *file = fopen("result", "w");
    REQUIRE(file && fputs("new\n", file) >= 0 && !fclose(file) && !close(lock));
    fputs("released\n", stderr);
    advance_model();
    return MPI_Finalize();
}
