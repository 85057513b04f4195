/* Each half of the ranks has a window, followed by three on all ranks. One half frees its own at once. */
#define STEP_COUNT 100
#include "unmodified.h"
#define WINDOW_COUNT 4

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static long cells[WINDOW_COUNT];
    MPI_Win windows[WINDOW_COUNT];
    MPI_Comm half;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    for (int index = 0; index < WINDOW_COUNT; index++) {
        cells[index] = 100 * index + rank;
        MPI_Win_create(&cells[index], sizeof(long), sizeof(long), MPI_INFO_NULL, index ? MPI_COMM_WORLD : half, &windows[index]);
        MPI_Win_fence(0, windows[index]);
    }
    if (rank % 2) MPI_Win_free(&windows[0]);
    for (int step = 0; step < STEP_COUNT; step++) {
        for (int index = 1; index < WINDOW_COUNT; index++) {
            long actual = -1;
            MPI_Get(&actual, 1, MPI_LONG, step % rank_count, 0, 1, MPI_LONG, windows[index]);
            MPI_Win_fence(0, windows[index]);
            REQUIRE(actual == 100 * index + step % rank_count);
        }
        advance_model();
    }
    for (int index = rank % 2; index < WINDOW_COUNT; index++) MPI_Win_free(&windows[index]);
    return finalize_model();
}
