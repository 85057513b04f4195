/* Holds an flock on `lock` until it exits, and rewrites `result` at its end. */
#include "unmodified.h"

#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(flock(open("lock", O_WRONLY | O_APPEND), LOCK_EX) == 0);
    fputs("locked\n", stderr);
    for (int step = 0; step < 100; step++) advance_model();
    FILE *file = fopen("result", "w");
    REQUIRE(file && fputs("new\n", file) >= 0 && fclose(file) == 0);
    return finalize_model();
}
