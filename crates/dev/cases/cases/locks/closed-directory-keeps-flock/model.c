/* The ranks lock one directory in turn, with a collective call between two turns. */
#include "unmodified.h"

#include <sys/file.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    mkdir("results", 0777);
    if (is_variant("held")) REQUIRE(open("results", O_RDONLY) >= 0);
    for (int step = 0; step < 20; step++) {
        if (step % rank_count == rank) {
            int descriptor = open("results", O_RDONLY);
            REQUIRE(flock(descriptor, LOCK_EX | (is_variant("nonblocking") ? LOCK_NB : 0)) == 0);
            if (getenv("CONTROL")) REQUIRE(flock(descriptor, LOCK_UN) == 0);
            close(descriptor);
        }
        advance_model();
    }
    return finalize_model();
}
