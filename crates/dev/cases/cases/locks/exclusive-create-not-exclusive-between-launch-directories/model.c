/* model DIRECTORY RELEASE_PATH: rank 0 claims the first unclaimed ensemble member in DIRECTORY with mkdir, prints its
 * number, and waits until RELEASE_PATH is not empty. */
#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) {
        char path[4096];
        int member = 0;
        do {
            REQUIRE(member == 0 || errno == EEXIST);
            snprintf(path, sizeof path, "%s/member-%d", argv[1], ++member);
        } while (mkdir(path, 0777));
        printf("member=%d\n", member);
        fputs("member is claimed\n", stderr);
    }
    for (int is_released = 0; !is_released; sleep_one_step()) {
        struct stat status;
        is_released = stat(argv[2], &status) == 0 && status.st_size > 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
