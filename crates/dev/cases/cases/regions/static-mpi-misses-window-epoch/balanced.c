/* In each step rank 0 accesses all ranks, itself included. Each exposure epoch is open across the checkpoint call. */
#include "model.h"

int main(int argc, char **argv) {
    MPI_Group world, origin;
    MPI_Win window;
    int *slot;
    initialize_model(argc, argv);
    restore_model();
    MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &window);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, 1, &(int){0}, &origin);
    for (; step < 6; step++) {
        MPI_Win_post(origin, 0, window);
        checkpoint_model();
        if (rank == 0) {
            MPI_Win_start(world, 0, window);
            MPI_Put(&rank_count, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
            MPI_Win_complete(window);
        }
        MPI_Win_wait(window);
    }
    MPI_Win_free(&window);
    return finalize_model();
}
