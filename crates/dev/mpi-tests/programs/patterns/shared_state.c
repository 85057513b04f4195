/* Kernel state that the ranks of one host share. Every rank runs every pattern. The ranks take
 * turns to write, one in each step, and the next one reads in the next step. */
#include "patterns.h"

#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/uio.h>

enum { RANK_COUNT = 4, PAGE_BYTES = 4096 };
enum { PREAD, MMAP, MMAP_CLOSED, MMAP_PRIVATE, REOPEN, METHOD_COUNT };
enum { TEMPORARY, UNLINKED, SHM, SHM_UNLINKED, MEMFD, KIND_COUNT };
static const char *method_names[] = {"pread", "mmap", "mmap_closed", "mmap_private", "reopen"};
static const char *kind_names[] = {"temporary", "unlinked", "shm", "shm_unlinked", "memfd"};

/* All ranks call it in the same order, since they run the same patterns. */
static int broadcast_number(int number, int root) {
    MPI_Bcast(&number, 1, MPI_INT, root, MPI_COMM_WORLD);
    return number;
}

/* Returns a name for the pattern's object that all ranks of this job, and no others, use. */
static const char *get_name(void) {
    uint64_t hash = 0;
    for (const char *letter = getenv("SCRATCH_DIRECTORY"); *letter; letter++) hash = hash * 131 + *letter;
    return format_text("/respare-test-%lx-%d", hash, (int)(current - patterns) / RANK_COUNT);
}

static const char *get_path(void) { return format_text("%s%s", getenv("SCRATCH_DIRECTORY"), get_name()); }

static int open_object(int kind, int flags) {
    int file = kind == SHM || kind == SHM_UNLINKED ? shm_open(get_name(), flags, 0600) : open(get_path(), flags, 0600);
    CHECK(file >= 0);
    return file;
}

static void remove_object(int kind) {
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(rank || !(kind == SHM || kind == SHM_UNLINKED ? shm_unlink(get_name()) : unlink(get_path())));
}

/* Only the odd ranks write, so that the rank which saves the file is not always a writer. */
static void run_counter(void) {
    int method = current->choices[0], kind = current->choices[1], is_writer = rank % 2, file = -1;
    int flags = is_writer ? O_RDWR : O_RDONLY;
    if (rank == 1) file = kind == MEMFD ? memfd_create("counter", 0) : open_object(kind, flags | O_CREAT | O_EXCL);
    CHECK(rank != 1 || !ftruncate(file, 2 * PAGE_BYTES));
    int creator_id = broadcast_number(getpid(), 1), creator_file = broadcast_number(file, 1);
    if (rank != 1 && kind == MEMFD) file = open_file(format_text("/proc/%d/fd/%d", creator_id, creator_file), flags);
    else if (rank != 1) file = open_object(kind, flags);
    int sharing = method == MMAP_PRIVATE && !is_writer ? MAP_PRIVATE : MAP_SHARED;
    volatile long *mapping = NULL;
    if (method != PREAD && method != REOPEN)
        mapping = mmap(NULL, PAGE_BYTES, PROT_READ | (is_writer ? PROT_WRITE : 0), sharing, file, PAGE_BYTES);
    CHECK(mapping != MAP_FAILED);
    MPI_Barrier(MPI_COMM_WORLD);
    if (kind == UNLINKED || kind == SHM_UNLINKED) remove_object(kind);
    if (method != PREAD && method != MMAP) close(file);
    FOR_EACH_STEP {
        long counter;
        if (STEP % RANK_COUNT != rank) continue;
        if (method == REOPEN) file = open_object(kind, flags);
        if (mapping) counter = *mapping;
        else CHECK(pread(file, &counter, sizeof counter, PAGE_BYTES) == sizeof counter);
        CHECK(counter == STEP / 2);
        counter += is_writer;
        if (is_writer && mapping) *mapping = counter;
        else CHECK(!is_writer || pwrite(file, &counter, sizeof counter, PAGE_BYTES) == sizeof counter);
        if (method == REOPEN) close(file);
    }
    if (kind == TEMPORARY || kind == SHM) remove_object(kind);
}

static void run_semaphore(void) {
    int is_unlinked = current->choices[0], value;
    sem_t *semaphore = rank == 2 ? sem_open(get_name(), O_CREAT | O_EXCL, 0600, 0) : NULL;
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK((semaphore = semaphore ?: sem_open(get_name(), 0)) != SEM_FAILED);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(rank || !is_unlinked || !sem_unlink(get_name()));
    FOR_EACH_STEP {
        if (STEP % RANK_COUNT != rank) continue;
        sem_t *alias = is_unlinked ? semaphore : sem_open(get_name(), 0);
        CHECK(alias != SEM_FAILED && !sem_getvalue(semaphore, &value) && value == STEP && !sem_post(alias));
        CHECK(is_unlinked || !sem_close(alias));
    }
    CHECK(rank || is_unlinked || !sem_unlink(get_name()));
}

static atomic_int is_thread_stopped;
static long increment_count;

static void *increment_counter(void *counter) {
    for (; !is_thread_stopped; increment_count++) {
        ++*(atomic_long *)counter;
        if (increment_count % 64 == 0) usleep(200);
    }
    return NULL;
}

/* Threads write all the time, so the saved content must be that of a moment when all are suspended. */
static void run_concurrent_writers(void) {
    pthread_t thread;
    int file = open_object(TEMPORARY, O_RDWR | O_CREAT);
    CHECK(!ftruncate(file, PAGE_BYTES));
    atomic_long *counter = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(counter != MAP_FAILED && !pthread_create(&thread, NULL, increment_counter, counter));
    FOR_EACH_STEP;
    is_thread_stopped = 1;
    CHECK(!pthread_join(thread, NULL));
    MPI_Allreduce(MPI_IN_PLACE, &increment_count, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK(*counter == increment_count);
}

static void run_process_ids(void) {
    static int mailbox;
    long own[2] = {getpid(), (long)&mailbox}, all[RANK_COUNT][2];
    MPI_Allgather(own, 2, MPI_LONG, all, 2, MPI_LONG, MPI_COMM_WORLD);
    long *next = all[(rank + 1) % RANK_COUNT], previous_id = all[(rank + RANK_COUNT - 1) % RANK_COUNT][0];
    pid_t parent_id = getppid();
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGWINCH);
    FOR_EACH_STEP {
        int value = STEP + 1;
        struct iovec local = {&value, sizeof value}, remote = {(void *)next[1], sizeof value};
        CHECK(getppid() == parent_id && !kill(parent_id, 0) && !kill(next[0], 0));
        if (STEP % RANK_COUNT != rank) continue;
        CHECK(mailbox == STEP && process_vm_writev(next[0], &local, 1, &remote, 1, 0) == sizeof value);
        int memory = open_file(format_text("/proc/%ld/task/%ld/mem", next[0], next[0]), O_RDONLY);
        CHECK(pread(memory, &value, sizeof value, next[1]) == sizeof value && value == STEP + 1);
        close(memory);
    }
    /* The last restore is over, so no signal is pending at a cut that is restored. */
    siginfo_t information;
    CHECK(!kill(next[0], SIGWINCH) && sigwaitinfo(&set, &information) == SIGWINCH);
    CHECK(information.si_pid == previous_id);
}

/* Hard links of one rank, one of which it holds open. */
static void run_hard_links(void) {
    int file = open_file(get_temporary_path(".first"), O_RDWR | O_CREAT);
    CHECK(!link(get_temporary_path(".first"), get_temporary_path(".second")));
    FOR_EACH_STEP {
        write_text(file, create_line());
        record_file(get_temporary_path(".second"));
    }
}

/* The program can still enlarge a mapping whose file has neither a name nor a descriptor. */
static void run_enlarged_mapping(void) {
    int file = memfd_create("enlarged", 0);
    CHECK(pwrite(file, "end", 3, 2 * PAGE_BYTES) == 3);
    char *mapping = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, PAGE_BYTES);
    close(file);
    FOR_EACH_STEP mapping[STEP] = STEP;
    CHECK((mapping = mremap(mapping, PAGE_BYTES, 2 * PAGE_BYTES, MREMAP_MAYMOVE)) != MAP_FAILED);
    record_bytes(mapping, 2 * PAGE_BYTES);
}

/* It refuses all cuts until the other patterns have made their collective calls, so that the kills
 * fall between their steps. */
static int obstacle;

static void run_end_of_setup(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    close(obstacle);
}

static void add_to_all_ranks(const char *name, void (*run)(void), int first, int second) {
    for (int index = 0; index < RANK_COUNT; index++)
        add_pattern(format_text("%s-%d", name, index), run, first, second, 0);
}

int main(int argc, char **argv) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGWINCH), sigprocmask(SIG_BLOCK, &set, NULL);
    for (int method = 0; method < METHOD_COUNT; method++)
        for (int kind = 0; kind < KIND_COUNT; kind++)
            if (method != REOPEN || kind == TEMPORARY || kind == SHM)
                add_to_all_ranks(format_text("%s-%s", method_names[method], kind_names[kind]), run_counter, method, kind);
    add_to_all_ranks("semaphore", run_semaphore, 0, 0);
    add_to_all_ranks("unlinked_semaphore", run_semaphore, 1, 0);
    add_to_all_ranks("concurrent_writers", run_concurrent_writers, 0, 0);
    add_to_all_ranks("process_ids", run_process_ids, 0, 0);
    add_to_all_ranks("hard_links", run_hard_links, 0, 0);
    add_to_all_ranks("enlarged_mapping", run_enlarged_mapping, 0, 0);
    add_to_all_ranks("end_of_setup", run_end_of_setup, 0, 0);
    obstacle = open("/dev/ptmx", O_RDWR | O_NOCTTY);
    return run_patterns(argc, argv);
}
