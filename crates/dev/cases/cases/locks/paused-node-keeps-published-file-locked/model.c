/* model START_PATH END_PATH: once the first file exists, rank 0 locks "history" as HDF5 does for a reader and then for a
 * writer. It keeps that lock until the second file exists. */
#include "unmodified.h"

#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    while (access(argv[1], F_OK) != 0) advance_model();
    int reader = open("history", O_RDONLY);
    REQUIRE(flock(reader, LOCK_SH | LOCK_NB) == 0 && close(reader) == 0);
    REQUIRE(flock(open("history", O_RDWR), LOCK_EX | LOCK_NB) == 0);
    fputs("history is locked\n", stderr);
    while (access(argv[2], F_OK) != 0) advance_model();
    return MPI_Finalize();
}
