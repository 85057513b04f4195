/* The model of the C examples: a ring of coupled logistic maps, split among the MPI ranks. It is
 * chaotic, so one wrong bit after a restore changes the digest. It knows nothing about respare. */
#ifndef LATTICE_H
#define LATTICE_H

#include <stddef.h>
#include <stdint.h>

typedef struct {
    int rank, rank_count;
    uint64_t step_count;
    size_t cell_count;
    /* The state. */
    double *cells;
    double global_maximum;
    /* Written only by `create_lattice`, like the grid of a real model. */
    size_t constant_count;
    uint64_t *constants;
} Lattice;

/* Initializes MPI, parses `--state-size SIZE --constant-size SIZE --steps N` and allocates the cells.
 * The sleep of `--initialization-seconds N` stands for reading a grid. */
Lattice create_lattice(int argc, char **argv);
void set_initial_state(Lattice *lattice);
/* Prints on rank 0's stderr how long MPI_Init took, and the time since it was called. */
void print_initialization_time(const Lattice *lattice);
/* One step, with a halo exchange and a global reduction. */
void advance_lattice(Lattice *lattice);
/* Prints `digest HEX` on rank 0 and finalizes MPI. */
void finish_lattice(Lattice *lattice);

#endif
