/* Keeps argv[1] shared windows, each on a duplicate of the node's communicator that is freed at once. Every third has the ranks in
 * reverse order. In each step, a rank adds to the segment of the window's rank 0 in three of them. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int window_count = atoi(argv[1]);
    MPI_Win *windows = calloc(window_count, sizeof *windows);
    long **bases = calloc(window_count, sizeof *bases), digest = 0;
    MPI_Comm nodes[2], duplicate;
    for (int index = 0; index < 2; index++) MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, -index * rank, MPI_INFO_NULL, &nodes[index]);
    for (int index = 0; index < window_count; index++) {
        MPI_Comm_dup(nodes[index % 3 == 0], &duplicate);
        MPI_Win_allocate_shared(sizeof(long), sizeof(long), MPI_INFO_NULL, duplicate, &bases[index], &windows[index]);
        *bases[index] = 0;
        MPI_Comm_free(&duplicate);
    }
    for (int step = 0; step < 10; step++) {
        advance_model();
        for (int index = 3 * step; index < 3 * step + 3; index++) {
            long *first_segment;
            MPI_Win_shared_query(windows[index], 0, &(MPI_Aint){0}, &(int){0}, &first_segment);
            MPI_Win_fence(0, windows[index]);
            __atomic_fetch_add(first_segment, index + rank, __ATOMIC_SEQ_CST);
            MPI_Win_fence(0, windows[index]);
            digest = (digest * 31 + *bases[index]) % 1000003;
        }
    }
    for (int index = 0; index < window_count; index++) MPI_Win_free(&windows[index]);
    if (rank == 0) printf("digest %ld\n", digest);
    return finalize_model();
}
