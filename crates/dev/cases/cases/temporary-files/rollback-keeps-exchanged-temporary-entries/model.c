/* Usage: model exchange|rename DIRECTORY. Rank 0 swaps two subdirectories of DIRECTORY before step 35, and finally lists them. */
#include <sys/stat.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    char current[4096], next[4096], away[4096], command[8192];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    snprintf(current, sizeof current, "%s/current", argv[2]);
    snprintf(next, sizeof next, "%s/next", argv[2]);
    snprintf(away, sizeof away, "%s/away", argv[2]);
    snprintf(command, sizeof command, "cd %s && mkdir current next && echo 1 > current/old && echo 2 > next/new", argv[2]);
    if (rank == 0) REQUIRE(system(command) == 0);
    for (int step = 0; step < 50; step++) {
        if (rank == 0 && step == 35) {
            if (is_variant("exchange")) REQUIRE(renameat2(AT_FDCWD, next, AT_FDCWD, current, RENAME_EXCHANGE) == 0);
            else REQUIRE(!rename(current, away) && !rename(next, current) && !rename(away, next));
            fputs("swapped\n", stderr);
        }
        advance_model();
    }
    snprintf(command, sizeof command, "cd %s && echo $(grep . current/* next/*)", argv[2]);
    if (rank == 0) REQUIRE(system(command) == 0);
    return MPI_Finalize();
}
