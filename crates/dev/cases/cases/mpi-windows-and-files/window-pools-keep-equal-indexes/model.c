/* Each rank has two windows before those of all ranks. Even ranks create both on one communicator, and odd ranks on two. */
#define STEP_COUNT 100
#include "unmodified.h"
#define WINDOW_COUNT 5

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static long cells[WINDOW_COUNT];
    MPI_Win windows[WINDOW_COUNT];
    MPI_Comm halves[2];
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &halves[0]);
    MPI_Comm_dup(halves[0], &halves[1]);
    for (int index = 0; index < WINDOW_COUNT; index++) {
        MPI_Comm communicator = index < 2 ? halves[index * rank % 2] : MPI_COMM_WORLD;
        cells[index] = 100 * index + rank;
        MPI_Win_create(&cells[index], sizeof(long), sizeof(long), MPI_INFO_NULL, communicator, &windows[index]);
        MPI_Win_fence(0, windows[index]);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
        for (int index = 2; step % 11 == 0 && index < WINDOW_COUNT; index++) {
            long actual = -1;
            MPI_Get(&actual, 1, MPI_LONG, step % rank_count, 0, 1, MPI_LONG, windows[index]);
            MPI_Win_fence(0, windows[index]);
            REQUIRE(actual == 100 * index + step % rank_count);
        }
        advance_model();
    }
    for (int index = 0; index < WINDOW_COUNT; index++) MPI_Win_free(&windows[index]);
    return finalize_model();
}
