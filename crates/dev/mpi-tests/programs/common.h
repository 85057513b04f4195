/* Shared by the C programs. Each lists its variants with MAIN, and argv[1] selects one. */
#define _GNU_SOURCE
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifndef STEP_COUNT
#define STEP_COUNT 120
#endif
/* Above the eager limit of every transport, in ints. */
enum { LARGE_COUNT = 100000 };

static int rank, rank_count, left, right, step;
static uint64_t digest = 0xcbf29ce484222325;

#define CHECK(condition)                                                                      \
    do {                                                                                      \
        if (!(condition)) {                                                                   \
            fprintf(stderr, "%s:%d: step %d: %s is false\n", __FILE__, __LINE__, step, #condition); \
            MPI_Abort(MPI_COMM_WORLD, 1);                                                     \
        }                                                                                     \
    } while (0)

/* Adds bytes to the digest, which is this rank's output. */
static void record_bytes(const void *data, size_t size) {
    for (size_t index = 0; index < size; index++)
        digest = (digest ^ ((const unsigned char *)data)[index]) * 0x100000001b3;
}
#define RECORD(variable) record_bytes(&(variable), sizeof(variable))

static void record_status(MPI_Status *status, MPI_Datatype datatype) {
    int fields[3] = {status->MPI_SOURCE, status->MPI_TAG};
    MPI_Get_count(status, datatype, &fields[2]);
    RECORD(fields);
}

/* Fills values with numbers that depend on all that this rank has recorded. */
static void fill_values(int *values, int count) {
    for (int index = 0; index < count; index++) values[index] = (digest >> 20) % 9973 + index + rank;
}

/* Most cuts are requested during a delay, so a variant calls this where its state is hard to save. */
static void delay_rank(void) {
    const char *path = getenv("THROTTLE_FILE");
    /* The delays of all steps add up to about 30 s. */
    int milliseconds = 1 + 86400L * step * step / (STEP_COUNT * STEP_COUNT * STEP_COUNT);
    for (int count = 0; path && count < milliseconds && access(path, F_OK) == 0; count++)
        usleep(1000);
}

static void finish_step(void) {
    if (++step % 10 == 0) printf("rank %d step %03d digest %016lx\n", rank, step, digest);
}
#define FOR_EACH_STEP for (step = 0; step < STEP_COUNT; finish_step())

struct variant {
    const char *name;
    void (*run)(void);
    int thread_level;
};
#define VARIANT(name, ...) {#name, run_##name, __VA_ARGS__}

static int run_variant(const struct variant *variant, int argc, char **argv) {
    while (variant->name && (argc < 2 || strcmp(variant->name, argv[1]))) variant++;
    if (!variant->name) return fprintf(stderr, "argv[1] names no variant\n"), 1;
    int provided = 0;
    if (variant->thread_level) MPI_Init_thread(&argc, &argv, variant->thread_level, &provided);
    else MPI_Init(&argc, &argv);
    fputs("program started\n", stderr);
    CHECK(provided >= variant->thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    left = (rank + rank_count - 1) % rank_count;
    right = (rank + 1) % rank_count;
    variant->run();
    printf("rank %d digest %016lx\n", rank, digest);
    return MPI_Finalize();
}

#define MAIN(...)                                                           \
    int main(int argc, char **argv) {                                       \
        return run_variant((struct variant[]){__VA_ARGS__, {0}}, argc, argv); \
    }
