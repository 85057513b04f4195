/* Each of 32 threads gathers 80 KB per rank on its own duplicate of MPI_COMM_WORLD, in each of 24 phases. */
#include "unmodified.h"
#include <pthread.h>

#define THREAD_COUNT 32
#define PHASE_COUNT 24
#define MAX_ELEMENT_COUNT 10000

static MPI_Comm communicators[THREAD_COUNT];
static double fields[THREAD_COUNT][MAX_ELEMENT_COUNT], results[THREAD_COUNT][2 * MAX_ELEMENT_COUNT];

static void *gather_field(void *argument) {
    int index = (intptr_t)argument, count = is_variant("short") ? 8000 : MAX_ELEMENT_COUNT;
    fields[index][0] += index + rank;
    MPI_Gatherv(fields[index], count, MPI_DOUBLE, results[index], (int[]){count, count}, (int[]){0, MAX_ELEMENT_COUNT},
                MPI_DOUBLE, 0, communicators[index]);
    return NULL;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_MULTIPLE);
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
        pthread_t threads[THREAD_COUNT];
        for (int index = 0; index < THREAD_COUNT; index++) MPI_Comm_dup(MPI_COMM_WORLD, &communicators[index]);
        if (rank == 1) usleep(100000);
        for (intptr_t index = 0; index < THREAD_COUNT; index++)
            REQUIRE(!pthread_create(&threads[index], NULL, gather_field, (void *)index));
        for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
        for (int index = 0; index < THREAD_COUNT; index++) {
            value += results[index][MAX_ELEMENT_COUNT];
            MPI_Comm_free(&communicators[index]);
        }
        if (rank == 0) fprintf(stderr, "phase %d ended at %.1f s\n", phase, MPI_Wtime());
    }
    return finalize_model();
}
