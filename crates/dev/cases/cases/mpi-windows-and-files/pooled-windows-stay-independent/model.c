/* For two ranks. */
#include "unmodified.h"

enum { WINDOW_COUNT = 4 };
static MPI_Win windows[WINDOW_COUNT];
/* Under mpiexec, MPICH 4.0 misplaces accesses to a window whose address is no multiple of 16. */
static _Alignas(16) double cells[WINDOW_COUNT][2];

static void create_window(int index) {
    MPI_Win_create(cells[index], sizeof *cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &windows[index]);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Group world, peer_group;
    int peer = 1 - rank, is_complete;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, 1, &peer, &peer_group);
    for (int index = 0; index < WINDOW_COUNT; index++) create_window(index);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
        int first = step % WINDOW_COUNT, second = (step + 1) % WINDOW_COUNT;
        double sent_value = value;
        /* Both ranks hold an exclusive lock of rank 0, in different windows. */
        MPI_Win locked = windows[rank ? first : second];
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, locked);
        MPI_Accumulate(&sent_value, 1, MPI_DOUBLE, 0, 0, 1, MPI_DOUBLE, MPI_SUM, locked);
        advance_model();
        MPI_Win_unlock(0, locked);
        MPI_Barrier(MPI_COMM_WORLD);
        /* The end of the access to `second` must not end the exposure of `first`. */
        MPI_Win_post(peer_group, 0, windows[first]), MPI_Win_post(peer_group, 0, windows[second]);
        MPI_Win_start(peer_group, 0, windows[second]), MPI_Win_start(peer_group, 0, windows[first]);
        MPI_Win_complete(windows[second]);
        advance_model();
        MPI_Win_test(windows[first], &is_complete);
        REQUIRE(!is_complete);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Accumulate(&sent_value, 1, MPI_DOUBLE, peer, 0, 1, MPI_DOUBLE, MPI_SUM, windows[first]);
        MPI_Win_complete(windows[first]);
        MPI_Win_wait(windows[first]), MPI_Win_wait(windows[second]);
        if (step % 7 == 0) MPI_Win_free(&windows[first]), create_window(first);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    for (int index = 0; index < WINDOW_COUNT; index++) {
        MPI_Win_free(&windows[index]);
        if (rank == 0) printf("%.17g\n", cells[index][0]);
    }
    MPI_Group_free(&world), MPI_Group_free(&peer_group);
    return finalize_model();
}
