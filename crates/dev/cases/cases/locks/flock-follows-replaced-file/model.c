/* Replaces "history" with a rename, and then locks the new file as HDF5 does. */
#include "unmodified.h"

#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) {
        REQUIRE(close(creat("history.new", 0644)) == 0 && rename("history.new", "history") == 0);
        printf("flock returned %d\n", flock(open("history", O_RDWR), LOCK_EX | LOCK_NB));
    }
    return finalize_model();
}
