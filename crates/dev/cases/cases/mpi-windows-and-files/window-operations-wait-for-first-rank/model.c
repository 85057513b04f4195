/* Rank 1 writes and reads the segment of rank 2, while rank 0 makes no MPI call until rank 1 has finished. */
#include "unmodified.h"

enum { WORD_COUNT = 1 << 16, MAX_POLL_COUNT = 20000 };
static long source[WORD_COUNT], copy[WORD_COUNT];

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    volatile long *base, *finished_step;
    MPI_Win window;
    MPI_Request request;
    MPI_Win_allocate_shared(sizeof source + sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    MPI_Win_shared_query(window, 0, &(MPI_Aint){0}, &(int){0}, &finished_step);
    base[0] = 0;
    for (long step = 1; step <= 4; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        for (int poll_count = 0; rank == 0 && *finished_step != step; poll_count++) {
            REQUIRE(poll_count < MAX_POLL_COUNT);
            usleep(1000);
        }
        if (rank == 1) {
            for (int index = 0; index < WORD_COUNT; index++) source[index] = step * index;
            MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, window);
            MPI_Put(source, WORD_COUNT, MPI_LONG, 2, 1, WORD_COUNT, MPI_LONG, window);
            MPI_Win_flush(2, window);
            MPI_Rget(copy, WORD_COUNT, MPI_LONG, 2, 1, WORD_COUNT, MPI_LONG, window, &request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            MPI_Win_unlock(2, window);
            REQUIRE(!memcmp(source, copy, sizeof source));
            *finished_step = step;
        }
        MPI_Barrier(MPI_COMM_WORLD);
        REQUIRE(rank != 2 || (base[0] == 0 && base[WORD_COUNT] == step * (WORD_COUNT - 1)));
    }
    MPI_Win_free(&window);
    return finalize_model();
}
