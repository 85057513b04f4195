/* Opens `lock` with the mode argv[1] five times, and holds an flock on it for 50 steps. */
#include "unmodified.h"

#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 30; step++) advance_model();
    for (int iteration = 0; iteration < 5; iteration++) {
        FILE *file = fopen("lock", argv[1]);
        fputs("opened\n", stderr);
        REQUIRE(file);
        while (flock(fileno(file), LOCK_EX | LOCK_NB) != 0) advance_model();
        for (int step = 0; step < 50; step++) advance_model();
        fclose(file);
        for (int step = 0; step < 20; step++) advance_model();
    }
    return finalize_model();
}
