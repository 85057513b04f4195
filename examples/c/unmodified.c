/* An ordinary MPI program. It neither includes nor links respare, and keeps its history file open. */
#include <inttypes.h>
#include <stdio.h>

#include "lattice.h"

int main(int argc, char **argv) {
    Lattice lattice = create_lattice(argc, argv);
    set_initial_state(&lattice);
    print_initialization_time(&lattice);

    char name[32];
    snprintf(name, sizeof name, "history-%d.txt", lattice.rank);
    FILE *history = fopen(name, "w");
    if (!history) return perror(name), 1;

    for (uint64_t step = 0; step < lattice.step_count; step++) {
        advance_lattice(&lattice);
        if (step % 20 == 0) fprintf(history, "%" PRIu64 " %.17g\n", step, lattice.cells[0]);
    }

    finish_lattice(&lattice);
    return fclose(history) != 0;
}
