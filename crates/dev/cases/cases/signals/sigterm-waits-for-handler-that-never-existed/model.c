/* Uses regions, and writes the file `restart` in step 2 of 3. It has no signal handler. */
#include <respare.h>

#include "gate.h"

int main(int argument_count, char **arguments) {
    int rank;
    uint64_t step = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    for (; step <= 3; step++) {
        do {
            if (respare_checkpoint(step) < 0) return 1;
        } while (is_gate_closed(step));
        if (rank == 0 && step == 2) {
            fclose(fopen("restart", "w"));
            fputs("the restart is written\n", stderr);
        }
    }
    return respare_finalize() < 0 || MPI_Finalize();
}
