/* Rank 0 removes the FIFO `commands` at its end, or renames it to argv[1]. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) advance_model();
    if (rank == 0) argc > 1 ? rename("commands", argv[1]) : unlink("commands");
    return finalize_model();
}
