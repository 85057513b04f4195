/* Rank 0 makes "data" read-only, and opens a file in it. Rank 1 makes it writable once the flag "paused" exists. */
#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(rank || !chmod("data", 0555));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        REQUIRE(!close(open("data/file", O_RDWR)) && !close(creat("../flags/paused", 0644)));
    } else {
        while (access("../flags/paused", F_OK)) sleep_one_step();
        REQUIRE(!chmod("data", 0755) && !close(creat("../flags/changed", 0644)));
    }
    return MPI_Finalize();
}
