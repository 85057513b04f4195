// The program of the scale model: an MPI program with short steps and no call to respare.
//
// Usage: coupled_steps allreduce|halo|none CHANGED_FRACTION STEP_US IMBALANCE STEP_LIMIT STOP_FILE STATE_BYTES...
//
// It ends after STEP_LIMIT steps, or soon after STOP_FILE appears. Rank 0 then prints `step COUNT TIME` lines,
// with the mean Unix time at which the ranks had completed COUNT steps, then `steps COUNT` and `digest HEX`.
// The digest depends on the step count, but not on what ended the run.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum {
    FIRST_SIZE_ARGUMENT = 7,
    PAGE_BYTES = 4096,
    PAGE_WORDS = PAGE_BYTES / 8,
    HALO_WORDS = 1024,
    // The changing part of the state is rewritten once in this time.
    SWEEP_US = 700000,
    // A fixed amount of work, not a deadline, so that time taken from a rank lengthens its step.
    ITERATIONS_PER_US = 650,
    STOP_POLL_US = 100000,
    SAMPLE_CAPACITY = 1 << 15,
};

enum coupling { COUPLING_ALLREDUCE, COUPLING_HALO, COUPLING_NONE };

static int rank, rank_count;
static enum coupling coupling;
static uint64_t *state, accumulator;
static size_t word_count, changing_page_count, pages_per_step, next_page_index;
static long iteration_count, step_count, step_limit;
// Entry i is the time after (i + 1) * sample_stride steps. The size is fixed, so the memory layout is too.
static double sample_times[SAMPLE_CAPACITY];
static long sample_stride = 1;

static uint64_t scramble_bits(uint64_t bits) {
    bits *= 0xff51afd7ed558ccd;
    return (bits ^ bits >> 33) * 0xc4ceb9fe1a85ec53;
}

static void compute_step(void) {
    uint64_t value = accumulator;
    for (long index = 0; index < iteration_count; index++) value = value * 2862933555777941757 + 3;
    for (size_t count = 0; count < pages_per_step; count++) {
        uint64_t *page = state + next_page_index * PAGE_WORDS;
        for (int index = 0; index < PAGE_WORDS; index++) page[index] = scramble_bits(page[index] + value);
        next_page_index = (next_page_index + 1) % changing_page_count;
    }
    accumulator = value;
}

// A stop request travels in the step's own messages, so that it adds no synchronization.
static void exchange_messages(int is_stop_requested) {
    if (coupling == COUPLING_ALLREDUCE) {
        uint64_t sums[2] = {accumulator, is_stop_requested};
        MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        accumulator += scramble_bits(sums[0]);
        if (sums[1]) step_limit = step_count + 1;
    } else if (coupling == COUPLING_HALO) {
        static uint64_t outgoing[HALO_WORDS], incoming[HALO_WORDS];
        // The smallest limit passes around the ring before any rank reaches it.
        if (is_stop_requested && step_count + rank_count < step_limit) step_limit = step_count + rank_count;
        int neighbors[2] = {(rank + 1) % rank_count, (rank + rank_count - 1) % rank_count};
        for (int side = 0; side < 2; side++) {
            outgoing[0] = accumulator;
            outgoing[1] = step_limit;
            MPI_Sendrecv(outgoing, HALO_WORDS, MPI_UINT64_T, neighbors[side], side, incoming, HALO_WORDS,
                         MPI_UINT64_T, neighbors[1 - side], side, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            accumulator += scramble_bits(incoming[0]);
            if ((long)incoming[1] < step_limit) step_limit = incoming[1];
        }
    } else {
        int has_message;
        MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
        if (is_stop_requested) step_limit = step_count + 1;
    }
}

static void record_time(void) {
    if (step_count / sample_stride > SAMPLE_CAPACITY) {
        for (int index = 0; index < SAMPLE_CAPACITY / 2; index++) sample_times[index] = sample_times[2 * index + 1];
        sample_stride *= 2;
    }
    if (step_count % sample_stride) return;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    sample_times[step_count / sample_stride - 1] = now.tv_sec + now.tv_nsec * 1e-9;
}

static void run_step(int is_stop_requested) {
    compute_step();
    exchange_messages(is_stop_requested);
    step_count++;
    record_time();
}

static void print_results(void) {
    uint64_t digest = accumulator;
    for (size_t index = 0; index < word_count; index++) digest = digest * 33 + state[index];
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    int sample_count = step_count / sample_stride;
    MPI_Allreduce(MPI_IN_PLACE, sample_times, sample_count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (rank != 0) return;
    for (int index = 0; index < sample_count; index++)
        printf("step %ld %.6f\n", (index + 1) * sample_stride, sample_times[index] / rank_count);
    printf("steps %ld\ndigest %016lx\n", step_count, digest);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (argc <= FIRST_SIZE_ARGUMENT) {
        fprintf(stderr, "expected at least %d arguments, got %d\n", FIRST_SIZE_ARGUMENT, argc - 1);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    coupling = !strcmp(argv[1], "halo") ? COUPLING_HALO : !strcmp(argv[1], "none") ? COUPLING_NONE : COUPLING_ALLREDUCE;
    long step_us = atol(argv[3]);
    // The factor 7 gives adjacent ranks dissimilar loads.
    double load = 1 - atof(argv[4]) * (rank * 7 % rank_count) / rank_count;
    iteration_count = step_us * ITERATIONS_PER_US * load;
    step_limit = atol(argv[5]);
    size_t page_count = atol(argv[FIRST_SIZE_ARGUMENT + rank % (argc - FIRST_SIZE_ARGUMENT)]) / PAGE_BYTES;
    word_count = page_count * PAGE_WORDS;
    changing_page_count = page_count * atof(argv[2]);
    pages_per_step = changing_page_count ? changing_page_count * step_us / SWEEP_US + 1 : 0;
    state = aligned_alloc(PAGE_BYTES, page_count * PAGE_BYTES);
    if (!state) {
        fprintf(stderr, "cannot allocate %zu pages of state\n", page_count);
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
    accumulator = rank;
    for (size_t index = 0; index < word_count; index++) state[index] = scramble_bits(((uint64_t)rank << 40) + index);
    MPI_Barrier(MPI_COMM_WORLD);

    long steps_per_poll = STOP_POLL_US / step_us + 1;
    while (step_count < step_limit) run_step(step_count % steps_per_poll == 0 && access(argv[6], F_OK) == 0);
    // Uncoupled ranks stop at different steps, and catch up with the fastest.
    MPI_Allreduce(&step_count, &step_limit, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
    while (step_count < step_limit) run_step(0);
    print_results();
    return MPI_Finalize();
}
