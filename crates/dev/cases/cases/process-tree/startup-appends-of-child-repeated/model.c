/* In each step until $TMPDIR has the file "stop", rank 0 runs the shell command in its argument. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    int step = 0;
    for (int must_stop = 0; !must_stop; step++) {
        if (rank == 0) REQUIRE(system(argv[1]) != -1);
        sleep_one_step();
        must_stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", step);
    return MPI_Finalize();
}
