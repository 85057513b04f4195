/* A program whose result differs in every run. Rank 0 prints it in the format argv[1]. */
#include "model.h"
int main(int argc, char **argv) {
    initialize_model(argc, argv);
    double start_time = MPI_Wtime();
    restore_model();
    for (; step < 30; step++) { checkpoint_model(); advance_model(); }
    if (!rank) printf(argv[1], 1e5 * (MPI_Wtime() - start_time)), putchar('\n');
    return finalize_model();
}
