/* A deterministic program that restores exactly. Rank 0 prints its measured throughput in the format argv[1]. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    double start_time = MPI_Wtime();
    restore_model();
    for (; step < 60; step++) {
        checkpoint_model();
        advance_model();
    }
    if (!rank) printf(argv[1], 1e5 / (MPI_Wtime() - start_time)), putchar('\n');
    return finalize_model();
}
