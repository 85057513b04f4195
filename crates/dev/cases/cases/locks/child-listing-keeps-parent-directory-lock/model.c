/* Locks the directory `queue`, and creates the file argv[1] in it. A child opens a stream on the descriptor, and unlocks it. */
#include <dirent.h>
#include <sys/file.h>
#include <sys/wait.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = open("queue", O_RDONLY), status;
    REQUIRE(descriptor >= 0 && !flock(descriptor, LOCK_EX) && !close(creat(argv[1], 0666)));
    if (fork() == 0) _exit(!fdopendir(descriptor) || flock(descriptor, LOCK_UN));
    REQUIRE(wait(&status) > 0 && status == 0);
    for (int step = 0; step < 60; step++) {
        if (step == 49) fputs("unlocked\n", stderr);
        advance_model();
    }
    return MPI_Finalize();
}
