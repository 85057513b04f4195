/* Threads add pairs of doubles with MPI_Reduce_local. The user operation asks for the size of its datatype. */
#include <pthread.h>
#include <stdatomic.h>

#include "unmodified.h"

enum { PAIR_COUNT = 1 << 14, MAX_THREAD_COUNT = 2 };

static MPI_Op operation;
static MPI_Datatype pair;
static atomic_int is_finished;

static void add_pairs(void *source, void *target, int *length, MPI_Datatype *datatype) {
    for (int index = 0; index < *length; index++) {
        int size;
        MPI_Type_size(*datatype, &size);
        for (size_t part = 0; part < size / sizeof(double); part++) ((double *)target)[2 * index + part] += ((double *)source)[2 * index + part];
    }
}

static void *reduce_until_finished(void *argument) {
    double *source = calloc(2 * PAIR_COUNT, sizeof(double)), *target = calloc(2 * PAIR_COUNT, sizeof(double));
    while (!is_finished) {
        MPI_Reduce_local(source, target, PAIR_COUNT, pair, operation);
        usleep(200);
    }
    return argument;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_MULTIPLE);
    MPI_Type_contiguous(2, MPI_DOUBLE, &pair);
    MPI_Type_commit(&pair);
    MPI_Op_create(add_pairs, 1, &operation);
    pthread_t threads[MAX_THREAD_COUNT];
    int thread_count = is_variant("concurrent") ? MAX_THREAD_COUNT : 1;
    for (int index = 0; index < thread_count; index++) REQUIRE(!pthread_create(&threads[index], NULL, reduce_until_finished, NULL));
    for (int step = 0; step < 10; step++) advance_model();
    is_finished = 1;
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], NULL);
    return finalize_model();
}
