/* Holds the file argv[1] open, and appends the number of each of 60 steps. From the first append of step 20 until gate 40 is
   opened, it makes no MPI call, so that no epoch can contain those appends. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *log = fopen(argv[1], "a");
    for (int step = 0; step < 60; step++) {
        if (step <= 20) advance_model();
        while (step == 40 && poll_gate_file(get_gate_path(step))) {}
        REQUIRE(fprintf(log, "%d\n", step) > 0 && !fflush(log));
    }
    return MPI_Finalize();
}
