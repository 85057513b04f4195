/* Rank 0 runs the shell command in argv[1] in $TMPDIR after the first step, and the one in argv[2] after the last. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        if (rank == 0 && step == 0) REQUIRE(!system(argv[1]));
    }
    if (rank == 0) REQUIRE(!system(argv[2]));
    return MPI_Finalize();
}
