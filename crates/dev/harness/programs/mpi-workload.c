/* An MPI program that knows nothing of respare, for `respare-soak --mpi-workload`.
 *
 * argv[1] is a seed that selects its behavior. Its memory, messages and files are functions of that
 * seed, so it verifies them itself. Its output does not depend on timing.
 *
 * If $WORKLOAD_CONTROL_DIRECTORY is set, it appends its progress to the file `progress` there, and
 * delays its steps while the file `throttled` exists. A step's output follows the step's last MPI
 * call, so a rank that resumes inside step N has written the output of the steps before N only.
 * It waits at each point that the file `holds` lists, and traces that as src/workload/script.rs says. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <fenv.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { STEP_COUNT = 300, BLOCK_COUNT = 16, PAGE_WORDS = 512, PAGE_SIZE = 4096, MAX_LAG = 3 };
/* Above the eager limit of every transport. */
enum { MAX_MESSAGE_WORDS = 40000 };
enum { RING_TAG = 1, WILDCARD_TAG, THREAD_TAG, FINAL_TAG };

static uint64_t seed, digest;
static int rank = -1, rank_count, left, right, step;

/* Progress and verification */

static long get_generation(void) {
    const char *text = getenv("RESPARE_GENERATION");
    return text ? atol(text) : 0;
}

static int get_control_path(const char *name, char path[static 4096]) {
    const char *directory = getenv("WORKLOAD_CONTROL_DIRECTORY");
    return directory && snprintf(path, 4096, "%s/%s", directory, name) > 0;
}

static void append_record(const char *name, const char *fields) {
    char path[4096];
    if (!get_control_path(name, path)) return;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    int descriptor = open(path, O_WRONLY | O_APPEND | O_CREAT, 0644);
    dprintf(descriptor, "{\"time\":%ld.%09ld,\"step\":%d,%s}\n", now.tv_sec, now.tv_nsec, step, fields);
    close(descriptor);
}

static void append_progress(const char *kind) {
    char fields[128];
    sprintf(fields, "\"kind\":\"%s\",\"rank\":%d,\"generation\":%ld", kind, rank, get_generation());
    append_record("progress", fields);
}

static int is_held(const char *point, int own_rank) {
    char path[4096], lines[1024] = "", line[64];
    int descriptor = get_control_path("holds", path) ? open(path, O_RDONLY) : -1;
    if (descriptor < 0) return 0;
    ssize_t length = read(descriptor, lines, sizeof lines - 1);
    close(descriptor);
    sprintf(line, "%s %d\n", point, own_rank);
    return length > 0 && strstr(lines, line);
}

/* It also runs before MPI knows the rank. */
static void pass_point(const char *point) {
    int own_rank = rank >= 0 ? rank : atoi(getenv("PMIX_RANK") ?: getenv("PMI_RANK") ?: "0");
    for (int traced_state = strcmp(point, "Copy") ? -1 : 0, state = 1; state; usleep(2000 * state)) {
        if ((state = is_held(point, own_rank)) == traced_state) continue;
        char fields[128];
        sprintf(fields, "\"point\":\"%s\",\"rank\":%d,\"pid\":%d,\"action\":%s", point, own_rank,
                getpid(), (traced_state = state) ? "\"Hold\"" : "null");
        append_record("trace.jsonl", fields);
    }
}

/* The loader calls it before the constructor that replaces the process by its image. */
static void pass_restore_point(int count, char **words, char **variables) {
    (void)count, (void)words;
    environ = variables;
    if (get_generation() > 0) pass_point("Restore");
}
__attribute__((section(".preinit_array"), used)) static void *first_function = pass_restore_point;

/* A rollback could hide an exit, so a mismatch is also recorded as progress. */
static void report_mismatch(int line, const char *condition) {
    fprintf(stderr, "mpi-workload.c:%d: step %d: %s is false\n", line, step, condition);
    append_progress("Mismatch");
    _exit(1);
}
#define CHECK(condition) ((condition) ? (void)0 : report_mismatch(__LINE__, #condition))

/* The delays of all steps add up to about a minute. */
static void delay_step(void) {
    char path[4096];
    int milliseconds = 15 + (step > 200 ? 10 * (step - 200) : 0);
    for (; milliseconds > 0; milliseconds -= 5) {
        if (!get_control_path("throttled", path) || access(path, F_OK)) return;
        usleep(5000);
    }
}

static uint64_t mix_words(uint64_t first, uint64_t second) {
    uint64_t value = first * 0x9e3779b97f4a7c15 + second + 1;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static uint64_t get_key(int purpose, int owner, int index) {
    return mix_words(mix_words(mix_words(seed, purpose), owner), index);
}

/* Returns a number below `count` that is the same on all ranks and in all steps. */
static int choose_variant(const char *name, int count) {
    uint64_t key = seed;
    while (*name) key = mix_words(key, *name++);
    return key % count;
}

static void fill_words(uint64_t *words, size_t count, uint64_t key) {
    for (size_t index = 0; index < count; index++) words[index] = mix_words(key, index);
}

static void check_words(const uint64_t *words, size_t count, uint64_t key) {
    for (size_t index = 0; index < count; index++) CHECK(words[index] == mix_words(key, index));
}

/* Memory: blocks of the heap (even indices) and mappings (odd indices) */

static struct block {
    uint64_t *words;
    size_t page_count;
    /* Per page: 0 if it is zero. Otherwise bit 0 selects one word, and the other bits the rest. */
    uint8_t *versions;
} blocks[BLOCK_COUNT];

static void compute_page(int index, size_t page, uint64_t *words) {
    int version = blocks[index].versions[page];
    uint64_t key = mix_words(get_key('m', rank, index), page);
    if (!version) return (void)memset(words, 0, PAGE_SIZE);
    fill_words(words, PAGE_WORDS, key + version / 2);
    words[key % PAGE_WORDS] ^= version & 1;
}

static void set_page(int index, size_t page, int version) {
    blocks[index].versions[page] = version;
    compute_page(index, page, blocks[index].words + page * PAGE_WORDS);
}

static void check_block(int index) {
    uint64_t expected[PAGE_WORDS];
    for (size_t page = 0; page < blocks[index].page_count; page++) {
        compute_page(index, page, expected);
        CHECK(!memcmp(blocks[index].words + page * PAGE_WORDS, expected, PAGE_SIZE));
    }
}

static void resize_block(int index, uint64_t key) {
    struct block *block = &blocks[index];
    int scale = rank == choose_variant("large rank", rank_count) ? 4 : 1;
    size_t old_count = block->page_count;
    size_t count = 1 + key % (scale * (16 << 2 * choose_variant("state size", 3)));
    if (index % 2 == 0) block->words = realloc(block->words, count * PAGE_SIZE);
    else if (old_count)
        block->words = mremap(block->words, old_count * PAGE_SIZE, count * PAGE_SIZE, MREMAP_MAYMOVE);
    else
        block->words = mmap(0, count * PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    block->versions = realloc(block->versions, count);
    CHECK(block->words && block->words != MAP_FAILED && block->versions);
    block->page_count = count;
    for (size_t page = old_count; page < count; page++) {
        /* Some mappings stay untouched until a page changes. */
        if (index % 4 == 1) block->versions[page] = 0;
        else set_page(index, page, 2);
    }
}

static void change_memory(void) {
    uint64_t key = get_key('c', rank, step);
    /* The other blocks stay constant. */
    int index = mix_words(key, 0) % (BLOCK_COUNT >> choose_variant("constant share", 3));
    struct block *block = &blocks[index];
    size_t page = mix_words(key, 1) % block->page_count;
    switch (key % 8) {
    case 0: return resize_block(index, mix_words(key, 2));
    case 1:
        for (page = 0; page < block->page_count; page++) set_page(index, page, 2 + step % 250);
        return;
    case 2:
        if (index % 2 == 0) return set_page(index, page, 0);
        size_t count = block->page_count - page;
        CHECK(!madvise(block->words + page * PAGE_WORDS, count * PAGE_SIZE, MADV_DONTNEED));
        memset(block->versions + page, 0, count);
        return;
    /* One bit changes, and soon changes back. */
    case 3: return set_page(index, 0, block->versions[0] ^ 1);
    default: return set_page(index, page, block->versions[page] ^ 1);
    }
}

/* Point-to-point messages: a ring on which each message is in flight for `lag` steps */

static struct {
    MPI_Request send, receive;
    uint64_t sent[MAX_MESSAGE_WORDS], received[MAX_MESSAGE_WORDS];
} slots[MAX_LAG + 1];
static MPI_Datatype word_type;

static int get_message_words(int source, int message_step) {
    int max_words = (int[]){8, 2000, MAX_MESSAGE_WORDS}[choose_variant("message size", 3)];
    return get_key('l', source, message_step) % max_words;
}

static void start_message(void) {
    int count = get_message_words(rank, step);
    typeof(*slots) *slot = &slots[step % (MAX_LAG + 1)];
    if (choose_variant("receive", 3) == 0)
        MPI_Irecv(slot->received, MAX_MESSAGE_WORDS, word_type, left, RING_TAG, MPI_COMM_WORLD, &slot->receive);
    fill_words(slot->sent, count, get_key('r', rank, step));
    (choose_variant("synchronous send", 3) ? MPI_Isend : MPI_Issend)(
        slot->sent, count, word_type, right, RING_TAG, MPI_COMM_WORLD, &slot->send);
}

static void finish_message(int message_step) {
    typeof(*slots) *slot = &slots[message_step % (MAX_LAG + 1)];
    MPI_Status status;
    int count, receive_variant = choose_variant("receive", 3);
    if (receive_variant == 0) MPI_Wait(&slot->receive, &status);
    else {
        if (receive_variant == 1) MPI_Probe(MPI_ANY_SOURCE, RING_TAG, MPI_COMM_WORLD, &status);
        MPI_Recv(slot->received, MAX_MESSAGE_WORDS, word_type, left, RING_TAG, MPI_COMM_WORLD, &status);
    }
    MPI_Get_count(&status, word_type, &count);
    CHECK(status.MPI_SOURCE == left && count == get_message_words(left, message_step));
    check_words(slot->received, count, get_key('r', left, message_step));
    digest = mix_words(digest, count ? slot->received[count - 1] : 0);
    MPI_Wait(&slot->send, MPI_STATUS_IGNORE);
}

/* Rank 0 receives buffered messages in any order. Those of one source must keep theirs. */
static void gather_with_wildcards(void) {
    static int next_steps[1024];
    if (rank) return (void)MPI_Bsend(&step, 1, MPI_INT, 0, WILDCARD_TAG, MPI_COMM_WORLD);
    for (int index = 1, value; index < rank_count; index++) {
        MPI_Status status;
        MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, WILDCARD_TAG, MPI_COMM_WORLD, &status);
        CHECK(value == next_steps[status.MPI_SOURCE]++);
    }
}

/* Collectives */

/* Each member of `communicator` is a rank `first + N * stride`. */
static void check_sum(uint64_t sum, int first, int stride, int sum_step) {
    digest = mix_words(digest, sum);
    for (int member = first; member < rank_count; member += stride) sum -= get_key('s', member, sum_step);
    CHECK(sum == 0);
}

/* The last bits of the sums depend on the order in which MPI adds. */
static void reduce_rounded_values(MPI_Comm communicator) {
    static union { double value; uint64_t bits; } terms[MAX_MESSAGE_WORDS];
    int count = 1 + get_message_words(-1, step);
    uint64_t key = get_key('d', rank, step);
    for (int index = 0; index < count; index++) terms[index].value = (int64_t)mix_words(key, index);
    MPI_Allreduce(MPI_IN_PLACE, terms, count, MPI_DOUBLE, MPI_SUM, communicator);
    for (int index = 0; index < count; index++) digest = mix_words(digest, terms[index].bits);
}

static void run_collective(MPI_Comm communicator, int first, int stride) {
    static uint64_t words[MAX_MESSAGE_WORDS];
    uint64_t value = get_key('s', rank, step), key = get_key('b', first, step);
    if (key % 3 == 2) return reduce_rounded_values(communicator);
    if (key % 3 == 1) {
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, MPI_SUM, communicator);
        return check_sum(value, first, stride, step);
    }
    int count = get_message_words(-1, step);
    if (rank == first) fill_words(words, count, key);
    MPI_Bcast(words, count, word_type, 0, communicator);
    check_words(words, count, key);
}

/* Completes the reduction of the previous step, and starts one unless the steps have ended. */
static void advance_nonblocking_collective(void) {
    static MPI_Request request;
    static uint64_t value, sum;
    if (step > 0) {
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        check_sum(sum, 0, 1, step - 1);
    }
    value = get_key('s', rank, step);
    if (step < STEP_COUNT)
        MPI_Iallreduce(&value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &request);
}

static void use_subcommunicator(void) {
    static MPI_Comm communicator;
    if (step == 0) MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &communicator);
    if (step % 17 == 16) {
        MPI_Comm previous = communicator;
        MPI_Comm_dup(previous, &communicator);
        MPI_Comm_free(&previous);
    }
    /* The two halves make different numbers of collectives. */
    if (step % (1 + rank % 2) == 0) run_collective(communicator, rank % 2, 2);
}

/* Threads */

enum { NO_THREADS, POOL_THREADS, SHORT_THREADS, MPI_THREAD, THREAD_VARIANT_COUNT };
enum { POOL_SIZE = 2 };
static pthread_barrier_t pool_barrier;
static atomic_int is_finished;
static MPI_Comm thread_communicator;

/* Verifies blocks between two barriers of each step, while the main thread calls MPI. */
static void *run_pool_thread(void *argument) {
    static __thread int thread_step;
    for (; thread_step < STEP_COUNT; thread_step++) {
        pthread_barrier_wait(&pool_barrier);
        CHECK(thread_step == step);
        check_block((step + (intptr_t)argument) % BLOCK_COUNT);
        pthread_barrier_wait(&pool_barrier);
    }
    return 0;
}

static void *run_short_thread(void *argument) {
    check_block((step + 7) % BLOCK_COUNT);
    return argument;
}

static void *run_mpi_thread(void *argument) {
    uint64_t sent = get_key('t', rank, step), received;
    MPI_Sendrecv(&sent, 1, MPI_UINT64_T, left, THREAD_TAG, &received, 1, MPI_UINT64_T, right,
                 THREAD_TAG, thread_communicator, MPI_STATUS_IGNORE);
    CHECK(received == get_key('t', right, step));
    return argument;
}

/* Waits in MPI for the whole run, so it takes some of the cuts. */
static void *run_listener_thread(void *argument) {
    int final_step;
    MPI_Recv(&final_step, 1, MPI_INT, left, FINAL_TAG, thread_communicator, MPI_STATUS_IGNORE);
    CHECK(final_step == STEP_COUNT);
    return argument;
}

/* Allocates, writes and verifies memory at its own pace, so a cut finds it at any instruction. */
static void *run_background_thread(void *argument) {
    uint64_t *words = 0, count = 0, key = 0;
    while (!is_finished) {
        check_words(words, count, key);
        free(words);
        count = 1 + mix_words(++key, 0) % 30000;
        fill_words(words = malloc(count * sizeof *words), count, key);
        usleep(2000);
    }
    return argument;
}

/* Files */

static FILE *log_file, *scratch_file;
static int record_descriptor;

static void open_files(void) {
    char name[64];
    sprintf(name, "rank-%d.txt", rank);
    log_file = fopen(name, "w");
    sprintf(name, "records-%d.bin", rank);
    record_descriptor = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
    scratch_file = tmpfile();
    CHECK(log_file && record_descriptor >= 0 && scratch_file);
}

/* Stores to a mapping that lasts for some steps, and ends it together with a write. */
static void write_mapped_file(void) {
    enum { PERIOD = 15, RECORD_WORDS = 4096, FILE_SIZE = PERIOD * RECORD_WORDS * sizeof(uint64_t) };
    static uint64_t *mapping;
    static int descriptor;
    if (step % PERIOD == 0) {
        char name[64];
        sprintf(name, "mapped-%d-%d", rank, step / PERIOD);
        CHECK((descriptor = open(name, O_RDWR | O_CREAT, 0644)) >= 0 && !ftruncate(descriptor, FILE_SIZE));
        CHECK((mapping = mmap(0, FILE_SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)) != MAP_FAILED);
    }
    fill_words(mapping + step % PERIOD * RECORD_WORDS, RECORD_WORDS, get_key('p', rank, step));
    if (step % PERIOD == PERIOD - 1)
        CHECK(pwrite(descriptor, &step, sizeof step, 0) > 0 && !munmap(mapping, FILE_SIZE) && !close(descriptor));
}

static void write_final_files(int count) {
    char name[64];
    sprintf(name, "final-%d", rank);
    CHECK(!count || !mkdir(name, 0755));
    for (int index = 0; index < count; index++) {
        sprintf(name, "final-%d/%d", rank, index);
        FILE *file = fopen(name, "w");
        CHECK(file && fprintf(file, "%016lx\n", mix_words(digest, index)) > 0 && !fclose(file));
    }
}

static void write_files(const char *line) {
    enum { RECORD_WORDS = 37, SCRATCH_RECORD_COUNT = 5 };
    uint64_t words[RECORD_WORDS];
    if (choose_variant("mapped files", 2)) write_mapped_file();
    fputs(line, log_file);
    if (choose_variant("flush files", 2)) fflush(log_file);

    CHECK(lseek(record_descriptor, 0, SEEK_CUR) == (off_t)(step * sizeof words));
    CHECK(pread(record_descriptor, words, 1, step * sizeof words) == 0);
    off_t scratch_offset = step % SCRATCH_RECORD_COUNT * sizeof words;
    if (step >= SCRATCH_RECORD_COUNT) {
        CHECK(pread(fileno(scratch_file), words, sizeof words, scratch_offset) == sizeof words);
        check_words(words, RECORD_WORDS, get_key('f', rank, step - SCRATCH_RECORD_COUNT));
    }
    fill_words(words, RECORD_WORDS, get_key('f', rank, step));
    CHECK(write(record_descriptor, words, sizeof words) == sizeof words);
    CHECK(pwrite(fileno(scratch_file), words, sizeof words, scratch_offset) == sizeof words);
    int earlier_step = digest % (step + 1);
    CHECK(pread(record_descriptor, words, sizeof words, earlier_step * sizeof words) == sizeof words);
    check_words(words, RECORD_WORDS, get_key('f', rank, earlier_step));

    if (step % 10) return;
    char name[64], temporary_name[64];
    sprintf(name, "latest-%d", rank);
    sprintf(temporary_name, "incomplete-%d", rank);
    FILE *file = fopen(temporary_name, "w");
    CHECK(file && fputs(line, file) >= 0 && !fclose(file) && !rename(temporary_name, name));
}

static void communicate_in_step(void) {
    int lag = choose_variant("lag", MAX_LAG + 1);
    int collective_period = (int[]){0, 0, 1, 1, 40}[choose_variant("collectives", 5)];
    start_message();
    if (choose_variant("wildcards", 3) == 0) gather_with_wildcards();
    if (choose_variant("subcommunicator", 2)) use_subcommunicator();
    /* One rank is slow, and the others wait for it inside MPI. */
    if (choose_variant("slow rank", 3) || rank == rank_count - 1) delay_step();
    if (choose_variant("nonblocking collective", 4) == 0) advance_nonblocking_collective();
    if (collective_period && step % collective_period == 0) run_collective(MPI_COMM_WORLD, 0, 1);
    if (step >= lag) finish_message(step - lag);
    for (int index = lag - 1; step == STEP_COUNT - 1 && index >= 0; index--) finish_message(step - index);
}

static void run_step(int thread_variant) {
    uint64_t stack_words[3000];
    fill_words(stack_words, 3000, get_key('k', rank, step));
    long generation = get_generation();
    double start_time = MPI_Wtime();
    pthread_t thread;
    if (thread_variant == POOL_THREADS) pthread_barrier_wait(&pool_barrier);
    if (thread_variant >= SHORT_THREADS)
        CHECK(!pthread_create(&thread, 0, thread_variant == MPI_THREAD ? run_mpi_thread : run_short_thread, 0));
    communicate_in_step();
    if (thread_variant == POOL_THREADS) pthread_barrier_wait(&pool_barrier);
    if (thread_variant >= SHORT_THREADS) CHECK(!pthread_join(thread, 0));
    CHECK(MPI_Wtime() >= start_time && fegetround() == FE_UPWARD);
    check_words(stack_words, 3000, get_key('k', rank, step));
    /* After a restore, all of the state is verified before it is overwritten. */
    for (int index = 0; index < BLOCK_COUNT; index++)
        if (generation != get_generation() || index == step % BLOCK_COUNT) check_block(index);
    change_memory();
}

int main(int argc, char **argv) {
    if (argc != 2 && (argc != 4 || strcmp(argv[2], "--final-files")))
        return fprintf(stderr, "usage: %s SEED [--final-files COUNT]\n", argv[0]), 2;
    seed = strtoull(argv[1], 0, 10);
    append_progress("Start");
    pass_point("Start");
    int thread_variant = choose_variant("threads", THREAD_VARIANT_COUNT), level;
    int required_level = thread_variant == MPI_THREAD ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED;
    MPI_Init_thread(&argc, &argv, required_level, &level);
    /* A rank that makes no MPI call cannot be copied. */
    pass_point("Copy");
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    CHECK(level >= required_level && rank_count <= 1024);
    left = (rank + rank_count - 1) % rank_count;
    right = (rank + 1) % rank_count;
    fesetround(FE_UPWARD);
    static char send_buffer[STEP_COUNT * (MPI_BSEND_OVERHEAD + 64)];
    MPI_Buffer_attach(send_buffer, sizeof send_buffer);
    MPI_Type_contiguous(2, MPI_UINT32_T, &word_type);
    MPI_Type_commit(&word_type);
    if (thread_variant == MPI_THREAD) MPI_Comm_dup(MPI_COMM_WORLD, &thread_communicator);
    for (int index = 0; index < BLOCK_COUNT; index++) resize_block(index, get_key('i', rank, index));
    if (choose_variant("files", 4)) open_files();

    pthread_t threads[POOL_SIZE + 1];
    intptr_t thread_count = 0;
    pthread_barrier_init(&pool_barrier, 0, POOL_SIZE + 1);
    for (; thread_variant == POOL_THREADS && thread_count < POOL_SIZE; thread_count++)
        CHECK(!pthread_create(&threads[thread_count], 0, run_pool_thread, (void *)(thread_count + 1)));
    int has_listener = thread_variant == MPI_THREAD && choose_variant("listener thread", 2);
    if (has_listener) CHECK(!pthread_create(&threads[thread_count++], 0, run_listener_thread, 0));
    if (choose_variant("background thread", 3) == 0)
        CHECK(!pthread_create(&threads[thread_count++], 0, run_background_thread, 0));

    for (step = 0; step < STEP_COUNT; step++) {
        append_progress("Step");
        pass_point("Copy");
        run_step(thread_variant);
        char line[128];
        sprintf(line, "step %d rank %d digest %016lx\n", step, rank, digest);
        fputs(line, stdout);
        if (choose_variant("flush stdout", 3)) fflush(stdout);
        if (log_file) write_files(line);
    }
    append_progress("Step");
    if (choose_variant("nonblocking collective", 4) == 0) advance_nonblocking_collective();
    if (has_listener) MPI_Send(&step, 1, MPI_INT, right, FINAL_TAG, thread_communicator);
    is_finished = 1;
    while (thread_count) pthread_join(threads[--thread_count], 0);
    for (int index = 0; index < BLOCK_COUNT; index++) check_block(index);
    pass_point("Finish");
    MPI_Finalize();
    /* No cut follows MPI_Finalize, so only the final epoch contains these files. */
    write_final_files(argc == 4 ? atoi(argv[3]) : 0);
    printf("digest %016lx of rank %d\n", digest, rank);
    pass_point("Exit");
    return 0;
}
