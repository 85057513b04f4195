/* Rank 0 renames one name of a hard link, or its directory. Rank 1 meanwhile opens the other name, which nobody changes. */
#include <sys/stat.h>

#include "unmodified.h"

enum { MAX_RENAME_COUNT = 2000, ROUND_RENAME_COUNT = 20 };

int main(int argc, char **argv) {
    int error_number = 0, last_error_number = 0;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) {
        REQUIRE(mkdir("archive", 0777) == 0 && close(creat("restart", 0666)) == 0);
        REQUIRE(link("restart", "archive/restart") == 0);
        REQUIRE(is_variant("unchanged") || chmod("archive/restart", 0644) == 0);
    }
    const char *names[2] = {"archive", "archive.1"};
    if (is_variant("file")) names[0] = "archive/restart", names[1] = "archive/restart.1";
    double end_time = MPI_Wtime() + 5;
    for (int count = 0, is_done = 0; !is_done; count += ROUND_RENAME_COUNT) {
        MPI_Barrier(MPI_COMM_WORLD);
        for (int index = 0; rank == 0 && index < ROUND_RENAME_COUNT; index++) REQUIRE(rename(names[index % 2], names[1 - index % 2]) == 0);
        for (int index = 0; rank == 1 && index < 4 * ROUND_RENAME_COUNT; index++) {
            int descriptor = open("restart", O_RDONLY);
            if (descriptor < 0) error_number = errno;
            else close(descriptor);
        }
        MPI_Allreduce(&error_number, &last_error_number, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        is_done = last_error_number || count >= MAX_RENAME_COUNT || MPI_Wtime() > end_time;
        MPI_Bcast(&is_done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("open: %s\n", strerror(last_error_number));
    return MPI_Finalize();
}
