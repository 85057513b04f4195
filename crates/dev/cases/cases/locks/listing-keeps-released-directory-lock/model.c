/* Locks the directory `queue`, creates the file argv[1] in it, opens a stream on a duplicate of the descriptor, and unlocks it. */
#include <dirent.h>
#include <sys/file.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = open("queue", O_RDONLY);
    REQUIRE(descriptor >= 0 && !flock(descriptor, LOCK_EX) && !close(creat(argv[1], 0666)));
    double start_time = MPI_Wtime();
    DIR *directory = fdopendir(dup(descriptor));
    printf("fdopendir took %.1f s\n", MPI_Wtime() - start_time);
    REQUIRE(directory && !flock(descriptor, LOCK_UN));
    for (int step = 0; step < 60; step++) {
        if (step == 49) fputs("unlocked\n", stderr);
        advance_model();
    }
    closedir(directory);
    return MPI_Finalize();
}
