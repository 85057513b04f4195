/* A thread calls MPI, and an exit handler joins it, as the destructor of a static object does. */
#include "unmodified.h"
#include <pthread.h>
#include <stdatomic.h>

static atomic_bool is_stop_requested;
static pthread_t helper_thread;

static void *query_rank(void *argument) {
    for (int is_last = 0, own_rank; !is_last; usleep(1000)) {
        is_last = is_stop_requested;
        MPI_Comm_rank(MPI_COMM_WORLD, &own_rank);
    }
    return argument;
}

static void join_thread(void) {
    is_stop_requested = 1;
    pthread_join(helper_thread, NULL);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_MULTIPLE);
    pthread_create(&helper_thread, NULL, query_rank, NULL);
    if (!is_variant("no-handler")) atexit(join_thread);
    for (int step = 0; step < 10; step++) advance_model();
    if (rank == 0) {
        printf("invalid input\n");
        MPI_Abort(MPI_COMM_SELF, 7);
    }
    advance_model();
    return finalize_model();
}
