/* Runs many small programs, the patterns, in one job. Each is a coroutine on one rank, and calls
 * wait_for_cut where a cut can fall. It prints a digest of what it has read, and its files carry
 * its name. With arguments, only the patterns whose names contain one of them run. */
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <ucontext.h>
#include <unistd.h>

#ifdef USES_C_API
#include <respare.h>
#else
#define respare_init() 0
#define respare_checkpoint(step) 0
#define respare_finalize() 0
#endif

enum { STEP_COUNT = 48, MAX_PATTERN_COUNT = 512, STACK_BYTES = 1 << 20 };

struct pattern {
    char name[96];
    void (*run)(void);
    /* Indices into the program's tables. */
    int choices[3];
    uint64_t digest;
    int step, is_finished;
    ucontext_t context;
};

static struct pattern patterns[MAX_PATTERN_COUNT], *current;
static int pattern_count, rank;
static ucontext_t scheduler;
static char launch_directory[PATH_MAX];

#define CHECK(condition)                                                                          \
    do {                                                                                          \
        if (!(condition)) {                                                                       \
            fprintf(stderr, "%s: line %d: step %d: %s is false (%m)\n", current->name, __LINE__,  \
                    current->step, #condition);                                                   \
            _exit(1);                                                                             \
        }                                                                                         \
    } while (0)

/* The result is valid for the next 15 calls, so not across wait_for_cut. */
__attribute__((format(printf, 1, 2))) static const char *format_text(const char *format, ...) {
    static char texts[16][2 * PATH_MAX];
    static int index;
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(texts[++index % 16], sizeof *texts, format, arguments);
    va_end(arguments);
    return texts[index % 16];
}

static void record_bytes(const void *data, size_t size) {
    for (size_t index = 0; index < size; index++)
        current->digest = (current->digest ^ ((const unsigned char *)data)[index]) * 0x100000001b3;
}
#define RECORD(value) ({ __typeof__(value) copy = (value); record_bytes(&copy, sizeof copy); })

enum { LINE_BYTES = 20 };

/* Returns a line of LINE_BYTES that depends on all that the pattern has recorded. */
static const char *create_line(void) {
    RECORD(current->step);
    return format_text("%02d %016lx\n", current->step, current->digest);
}

/* Keeps the thread's signal mask, which swapcontext would replace. */
static void switch_context(ucontext_t *from, ucontext_t *to) {
    pthread_sigmask(SIG_SETMASK, NULL, &to->uc_sigmask);
    swapcontext(from, to);
}

static void wait_for_cut(void) { switch_context(&current->context, &scheduler); }

#define STEP (current->step)
#define FOR_EACH_STEP for (STEP = 0; STEP < STEP_COUNT; STEP++, wait_for_cut())

static void add_pattern(const char *name, void (*run)(void), int first, int second, int third) {
    struct pattern *pattern = &patterns[pattern_count++];
    snprintf(pattern->name, sizeof pattern->name, "%.90s", name);
    pattern->run = run;
    pattern->choices[0] = first, pattern->choices[1] = second, pattern->choices[2] = third;
}
#define ADD_PATTERN(name) add_pattern(#name, run_##name, 0, 0, 0)

static void run_current(void) {
    current->run();
    printf("%s %016lx\n", current->name, current->digest);
    current->is_finished = 1;
    wait_for_cut();
}

static void delay_rank(int round) {
    const char *path = getenv("THROTTLE_FILE");
    for (int count = 0; path && count < 1 + round * round * round / 100 && access(path, F_OK) == 0; count++)
        usleep(2000);
}

static int is_selected(const char *name, int argc, char **argv) {
    for (int index = 1; index < argc; index++)
        if (strstr(name, argv[index])) return 1;
    return argc < 2;
}

static int run_patterns(int argc, char **argv) {
    int rank_count, provided, selected_count = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    fputs("program started\n", stderr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    if (!getcwd(launch_directory, sizeof launch_directory) || respare_init() < 0) return 1;
    for (current = patterns; current < patterns + pattern_count; current++) {
        current->is_finished =
            !is_selected(current->name, argc, argv) || selected_count++ % rank_count != rank;
        if (current->is_finished) continue;
        current->digest = 0xcbf29ce484222325;
        getcontext(&current->context);
        current->context.uc_stack.ss_sp = malloc(STACK_BYTES);
        current->context.uc_stack.ss_size = STACK_BYTES;
        makecontext(&current->context, run_current, 0);
    }
    for (int round = 0, is_running = 1; is_running; round++) {
        if (respare_checkpoint(round) < 0) return 1;
        is_running = 0;
        for (current = patterns; current < patterns + pattern_count; current++) {
            if (!current->is_finished) switch_context(&scheduler, &current->context);
            is_running |= !current->is_finished;
        }
        delay_rank(round);
        MPI_Allreduce(MPI_IN_PLACE, &is_running, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize() || respare_finalize() < 0;
}

static void write_text(int file, const char *text) {
    CHECK(write(file, text, strlen(text)) == (ssize_t)strlen(text));
}

static int open_file(const char *path, int flags) {
    int file = open(path, flags, 0644);
    CHECK(file >= 0);
    return file;
}

/* Records the bytes up to the end of the file. */
static void record_rest(int file) {
    char bytes[4096];
    for (ssize_t count; (count = read(file, bytes, sizeof bytes)) > 0;) record_bytes(bytes, count);
}

static void record_file(const char *path) {
    int file = open_file(path, O_RDONLY);
    record_rest(file);
    close(file);
}

/* Returns a path in a temporary directory that other jobs do not use. */
static const char *get_temporary_path(const char *suffix) {
    return format_text("%s/%s%s", getenv("SCRATCH_DIRECTORY"), current->name, suffix);
}
