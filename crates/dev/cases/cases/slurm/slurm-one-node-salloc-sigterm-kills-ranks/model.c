/* Steps until any rank has got SIGTERM, and rank 0 then writes the file `restart`. */
#include <signal.h>

#include "unmodified.h"

static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = number; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    signal(SIGTERM, record_signal);
    MPI_Barrier(MPI_COMM_WORLD);
    fputs("handler installed\n", stderr);
    for (int must_stop = 0; !must_stop;) {
        advance_model();
        must_stop = has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) REQUIRE(close(creat("restart", 0666)) == 0);
    return MPI_Finalize();
}
