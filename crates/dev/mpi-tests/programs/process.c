/* State of the process that has nothing to do with MPI: memory, threads and signals. */
#include "common.h"
#include <dlfcn.h>
#include <fcntl.h>
#include <fenv.h>
#include <netinet/in.h>
#include <omp.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>

enum { PAGE_BYTES = 4096, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE };

static void exchange_digests(void) {
    uint64_t sum;
    delay_rank();
    MPI_Allreduce(&digest, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    RECORD(sum);
}

/* Models read their peak size in KiB into a 32-bit integer. */
static void check_peak_size(void) {
    char line[256];
    long kibibytes = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "VmPeak: %ld", &kibibytes);
    CHECK(!fclose(status) && kibibytes > 0 && kibibytes < INT32_MAX);
}

static void run_plain(void) {
    FILE *log = fopen((char[]){'0' + rank, 0}, "w");
    FOR_EACH_STEP {
        exchange_digests();
        fprintf(log, "%016lx\n", digest);
    }
    check_peak_size();
}

/* The cut comes with the stack grown by depth pages, and later steps grow it further. */
static void descend_stack(int depth) {
    volatile uint64_t frame[PAGE_BYTES / 8] = {digest};
    depth > 0 ? descend_stack(depth - 1) : exchange_digests();
    uint64_t value = frame[0];
    RECORD(value);
}

static void run_memory(void) {
    size_t sparse_bytes = 64UL << 30, grown_bytes = PAGE_BYTES;
    char *sparse = mmap(NULL, sparse_bytes, PROT_NONE, ANONYMOUS, -1, 0);
    char *untouched = mmap(NULL, 1UL << 40, PROT_NONE, ANONYMOUS, -1, 0);
    char *grown = (char *)syscall(SYS_mmap, NULL, grown_bytes, PROT_READ | PROT_WRITE, ANONYMOUS, -1, 0);
    char *shared = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    unsigned char *code = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, ANONYMOUS, -1, 0);
    CHECK(sparse != MAP_FAILED && untouched != MAP_FAILED);
    memcpy(code, "\xb8\x2a\0\0\0\xc3", 6); /* mov $42, %eax; ret */
    mprotect(code, PAGE_BYTES, PROT_EXEC);
    uint64_t *blocks[STEP_COUNT];
    FOR_EACH_STEP {
        char *page = sparse + (step % 7) * (8UL << 30);
        mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE);
        RECORD(page[9]);
        page[9] = digest;
        mprotect(page, PAGE_BYTES, PROT_NONE);
        grown = mremap(grown, grown_bytes, grown_bytes + PAGE_BYTES, MREMAP_MAYMOVE);
        CHECK(grown != MAP_FAILED && ((int (*)(void))code)() == 42);
        grown[grown_bytes] = shared[step] = digest;
        grown_bytes += PAGE_BYTES;
        *(blocks[step] = malloc(60000)) = digest;
        descend_stack(4 * step);
    }
    record_bytes(grown, grown_bytes);
    record_bytes(shared, STEP_COUNT);
    for (int index = STEP_COUNT; index--; free(blocks[index])) RECORD(*blocks[index]);
    CHECK(dlopen("libresolv.so.2", RTLD_NOW));
}

static uint64_t private_value;
#pragma omp threadprivate(private_value)
static pthread_barrier_t step_barrier;
static double rounded_sum;
static _Atomic int must_stop;

static void *sum_with_signals_blocked(void *unused) {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_SETMASK, &signals, NULL);
    fesetround(FE_UPWARD);
    for (int index = 0; index < STEP_COUNT; index++) {
        pthread_barrier_wait(&step_barrier);
        rounded_sum += 1.0 / (3 + index);
        pthread_sigmask(SIG_SETMASK, NULL, &signals);
        CHECK(sigismember(&signals, SIGTERM) && fegetround() == FE_UPWARD);
    }
    return unused;
}

static void *return_argument(void *argument) { return argument; }

static void *create_threads(void *unused) {
    for (long index = 0; !must_stop; index++) {
        pthread_t thread;
        void *result, *block = malloc(1 + index % 5000);
        CHECK(!pthread_create(&thread, NULL, return_argument, block));
        CHECK(!pthread_join(thread, &result) && result == block);
        free(block);
        if (index % 8 == 0) usleep(100);
    }
    return unused;
}

static void run_threads(void) {
    pthread_t summer, creator;
    pthread_barrier_init(&step_barrier, NULL, 2);
    pthread_create(&summer, NULL, sum_with_signals_blocked, NULL);
    pthread_create(&creator, NULL, create_threads, NULL);
    feraiseexcept(FE_DIVBYZERO);
    FOR_EACH_STEP {
        uint64_t sum = 0;
#pragma omp parallel num_threads(3) reduction(+ : sum)
        sum += private_value = 31 * private_value + omp_get_thread_num() + digest;
        RECORD(sum);
        exchange_digests();
        pthread_barrier_wait(&step_barrier);
    }
    must_stop = 1;
    CHECK(!pthread_join(summer, NULL) && !pthread_join(creator, NULL) && fetestexcept(FE_DIVBYZERO));
    RECORD(rounded_sum);
}

static __thread volatile int thread_marker;
static volatile sig_atomic_t alarm_count, wrong_count;
static char alternate_stack[1 << 16];

static void count_alarm(int signal_number) {
    char *frame = (char *)&signal_number;
    alarm_count++;
    wrong_count += thread_marker != 7 || frame < alternate_stack || frame > alternate_stack + sizeof alternate_stack;
}

/* Most of the alarms interrupt the MPI library. */
static void run_signals(void) {
    struct sigaction action = {.sa_handler = count_alarm, .sa_flags = SA_RESTART | SA_ONSTACK};
    thread_marker = 7;
    sigaltstack(&(stack_t){.ss_sp = alternate_stack, .ss_size = sizeof alternate_stack}, NULL);
    sigaction(SIGALRM, &action, NULL);
    signal(SIGUSR1, SIG_IGN);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
    FOR_EACH_STEP {
        exchange_digests();
        for (int count = alarm_count, flag; alarm_count == count;)
            MPI_Iprobe(left, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
        raise(SIGUSR1);
    }
    CHECK(!sigaction(SIGALRM, NULL, &action) && action.sa_handler == count_alarm);
    /* In the reference run, which has no throttle file, MPI's own threads also receive alarms. */
    CHECK(wrong_count == 0 || *getenv("THROTTLE_FILE") == 0);
}

/* Every byte of 32 MiB changes in each step. The rest of the gigabyte stays untouched. */
static void run_large_state(void) {
    size_t touched_bytes = 32 << 20;
    char *state = malloc(1 << 30);
    FOR_EACH_STEP {
        RECORD(state[touched_bytes - 1 - step]);
        memset(state, digest | 1, touched_bytes);
        exchange_digests();
    }
}

/* 32 MiB stay constant, while each step touches another page at a lower address. */
static void run_constant_state(void) {
    static char pages[STEP_COUNT][4096];
    size_t count = 4 << 20;
    uint64_t *constants = malloc(count * sizeof *constants);
    for (size_t index = 0; index < count; index++) constants[index] = index * digest + rank;
    FOR_EACH_STEP {
        pages[step][0] = digest | 1;
        RECORD(pages[step / 2][0]);
        exchange_digests();
    }
    record_bytes(constants, count * sizeof *constants);
}

static void hold_socket_from(int first_step) {
    FOR_EACH_STEP {
        if (step == first_step && rank == 1) CHECK(socket(AF_INET, SOCK_STREAM, 0) >= 0);
        exchange_digests();
    }
}

static void run_early_socket(void) { hold_socket_from(0); }

static void run_late_socket(void) { hold_socket_from(STEP_COUNT / 3); }

/* It repeats a step for as long as it is throttled, so it outlasts any number of kills. */
static void run_endless(void) {
    for (int is_throttled = 1; is_throttled;) {
        MPI_Comm duplicate;
        MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
        is_throttled = access(getenv("THROTTLE_FILE"), F_OK) == 0;
        delay_rank();
        MPI_Bcast(&is_throttled, 1, MPI_INT, 0, duplicate);
        MPI_Comm_free(&duplicate);
    }
    run_plain();
}

/* With randomization, the kernel leaves room for this stack; see `stack_maxrandom_size`. */
static void run_raised_stack_limit(void) {
    struct rlimit limit;
    CHECK(!getrlimit(RLIMIT_STACK, &limit));
    limit.rlim_cur = limit.rlim_max;
    CHECK(!setrlimit(RLIMIT_STACK, &limit));
    FOR_EACH_STEP {
        volatile char array[(130 << 20) + (step << 18)];
        /* A mapping in the way of the stack would be overwritten, or end the rank. */
        for (size_t index = sizeof array; index > 1 << 18; index -= 1 << 18) array[index - 1] = step;
        exchange_digests();
        CHECK(array[(2 << 18) - 1] == (char)step);
    }
}

/* The first page of each mapping shows every write to its file, and the second is modified. The
 * files are an open output, a closed output, a closed temporary file and a memfd. */
static void run_private_mapping(void) {
    enum { FILE_COUNT = 4, MODIFIED_INDEX = PAGE_BYTES / 8 };
    char names[FILE_COUNT][64] = {{'0' + rank}, {'a' + rank}, "/tmp/private-mapping-XXXXXX"};
    int files[FILE_COUNT] = {open(names[0], O_RDWR | O_CREAT, 0644), open(names[1], O_RDWR | O_CREAT, 0644),
                             mkstemp(names[2]), memfd_create("mapping", 0)};
    volatile uint64_t *mappings[FILE_COUNT];
    for (int index = 0; index < FILE_COUNT; index++) {
        CHECK(!ftruncate(files[index], 2 * PAGE_BYTES));
        mappings[index] = mmap(NULL, 2 * PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, files[index], 0);
        CHECK(mappings[index] != MAP_FAILED);
        if (index == 1 || index == 2) files[index] = (close(files[index]), -1);
    }
    FOR_EACH_STEP {
        exchange_digests();
        for (int index = 0; index < FILE_COUNT; index++) {
            CHECK(mappings[index][MODIFIED_INDEX]++ == (uint64_t)step);
            if (step % 10 != 9) continue;
            int file = files[index] < 0 ? open(names[index], O_WRONLY) : dup(files[index]);
            CHECK(pwrite(file, &digest, sizeof digest, 0) == sizeof digest && !close(file));
            if (*mappings[index] != digest) printf("mapping %d is stale in step %d\n", index, step);
        }
    }
    unlink(names[2]);
}

/* Loads a copy of a library that the rank has written into the output directory. */
static void run_copied_library(void) {
    Dl_info library;
    char command[4096], name[] = {'.', '/', '0' + rank, 0};
    CHECK(dladdr(dlsym(dlopen("libresolv.so.2", RTLD_NOW), "ns_get16"), &library));
    snprintf(command, sizeof command, "cp %s %s", library.dli_fname, name);
    CHECK(!system(command));
    void *copy = dlopen(name, RTLD_NOW);
    CHECK(copy);
    unsigned (*decode_integer)(const char *) = dlsym(copy, "ns_get16");
    FOR_EACH_STEP {
        exchange_digests();
        CHECK(decode_integer("\1\2") == 258);
    }
}

static void run_deadlock(void) {
    FOR_EACH_STEP MPI_Barrier(MPI_COMM_WORLD);
    MPI_Recv(&step, 1, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Sends one message at 8 MiB/s, for about 5 s. */
static void run_slow_transfer(void) {
    enum { MESSAGE_SIZE = 40 << 20, MAX_DESCRIPTOR_COUNT = 4096 };
    char *message = calloc(MESSAGE_SIZE, 1);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++)
        setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &(unsigned){8 << 20}, sizeof(unsigned));
    double start_time = MPI_Wtime();
    if (rank == 0) MPI_Ssend(message, MESSAGE_SIZE, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    else MPI_Recv(message, MESSAGE_SIZE, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(MPI_Wtime() - start_time > 4);
}

MAIN(VARIANT(endless), VARIANT(deadlock), VARIANT(plain), VARIANT(memory), VARIANT(threads, MPI_THREAD_FUNNELED), VARIANT(signals),
     VARIANT(large_state), VARIANT(raised_stack_limit), VARIANT(constant_state), VARIANT(early_socket), VARIANT(late_socket),
     VARIANT(private_mapping), VARIANT(copied_library), VARIANT(slow_transfer))
