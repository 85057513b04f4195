/* In each step rank 0 puts a value into rank 1, in an epoch that ends before the next checkpoint call. */
#include "model.h"

int main(int argc, char **argv) {
    MPI_Group world, peer;
    MPI_Win window;
    int *slot;
    initialize_model(argc, argv);
    restore_model();
    MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &window);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
#ifdef USES_EXCLUSION
    MPI_Group_excl(world, 1, &rank, &peer);
#else
    MPI_Group_incl(world, 1, &(int){1 - rank}, &peer);
#endif
    for (; step < 6; step++) {
        checkpoint_model();
        if (rank == 0) {
            MPI_Win_start(peer, 0, window);
            MPI_Put(&rank_count, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
            MPI_Win_complete(window);
        } else {
            MPI_Win_post(peer, 0, window);
            MPI_Win_wait(window);
        }
    }
    MPI_Win_free(&window);
    return finalize_model();
}
