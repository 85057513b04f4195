/* What the kernel and the processor hold for threads: binding, registers, and pending signals. */
#include "common.h"
#include <omp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>

static void synchronize_ranks(void) {
    delay_rank();
    MPI_Barrier(MPI_COMM_WORLD);
}

/* The OpenMP runtime binds the main thread before main, and the other thread to the next CPU. */
static void run_binding(void) {
    cpu_set_t initial_masks[2];
    FOR_EACH_STEP {
#pragma omp parallel num_threads(2)
        {
            cpu_set_t mask, *initial_mask = &initial_masks[omp_get_thread_num()];
            int policy = omp_get_thread_num() ? SCHED_BATCH : SCHED_OTHER;
            CHECK(!sched_getaffinity(0, sizeof mask, &mask));
            if (step == 0) {
                *initial_mask = mask;
                CHECK(!sched_setscheduler(0, policy, &(struct sched_param){0}));
            }
            CHECK(CPU_EQUAL(&mask, initial_mask) && sched_getscheduler(0) == policy);
        }
        synchronize_ranks();
    }
    /* The reference run may have one CPU for each rank. */
    CHECK(!CPU_EQUAL(&initial_masks[0], &initial_masks[1]) || *getenv("THROTTLE_FILE") == 0);
}

enum { ARCH_REQ_XCOMP_PERM = 0x1023, TILE_DATA = 18, TILE_ROW_BYTES = 64 };
static volatile int must_stop;
static int has_tiles;

static void load_tile(const char *row) {
    /* Palette 1, and one row in tile 0. */
    char configuration[64] = {[0] = 1, [16] = TILE_ROW_BYTES, [48] = 1};
    if (has_tiles)
        __asm__ volatile("ldtilecfg (%0); tileloadd (%1,%2), %%tmm0" ::"r"(configuration), "r"(row), "r"(0L) : "memory");
}

static void check_tile(const char *expected) {
    char row[TILE_ROW_BYTES];
    if (!has_tiles) return;
    __asm__ volatile("tilestored %%tmm0, (%0,%1)" ::"r"(row), "r"(0L) : "memory");
    CHECK(!memcmp(row, expected, sizeof row));
}

/* Sleeps with values in a vector register, and in a tile if the processor has AMX. */
static void *hold_registers(void *values) {
    char vector[32];
    load_tile(values);
    __asm__ volatile("vmovdqu (%0), %%ymm9\n"
                     "1: mov %4, %%eax; syscall; cmpl $0, (%2); je 1b\n"
                     "vmovdqu %%ymm9, (%1)" ::"r"(values), "r"(vector), "r"(&must_stop),
                     "D"(&(struct timespec){0, 1000000}), "i"(SYS_nanosleep), "S"(0L)
                     : "rax", "rcx", "r11", "xmm9", "memory");
    CHECK(!memcmp(vector, values, sizeof vector));
    check_tile(values);
    return NULL;
}

static void run_registers(void) {
    int values[TILE_ROW_BYTES / sizeof(int)];
    pthread_t thread;
    fill_values(values, sizeof values / sizeof *values);
    has_tiles = syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) == 0;
    CHECK(!pthread_create(&thread, NULL, hold_registers, values));
    load_tile((char *)values);
    FOR_EACH_STEP {
        synchronize_ranks();
        check_tile((char *)values);
    }
    must_stop = 1;
    CHECK(!pthread_join(thread, NULL));
}

static volatile long tick_count;

static void count_tick(int number, siginfo_t *information, void *context) {
    CHECK(information->si_code == SI_TIMER && information->si_value.sival_int == number);
    tick_count++;
}

static void start_timer(int number, long first_nanoseconds, long period_nanoseconds) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = number, .sigev_value.sival_int = number};
    CHECK(!timer_create(CLOCK_MONOTONIC, &event, &timer));
    CHECK(!timer_settime(timer, 0, &(struct itimerspec){{0, period_nanoseconds}, {0, first_nanoseconds}}, NULL));
}

/* The timers expire during every cut. */
static void run_periodic_timers(void) {
    for (int index = 0; index < 2; index++) {
        int number = index ? SIGRTMIN : SIGALRM;
        sigaction(number, &(struct sigaction){.sa_sigaction = count_tick, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
        start_timer(number, 1, 500000);
    }
    FOR_EACH_STEP {
        synchronize_ranks();
        for (long count = tick_count; tick_count == count;) usleep(100);
    }
}

static sigset_t blocked_signals;

/* MPI's threads inherit the mask. */
__attribute__((constructor)) static void block_signals(void) {
    sigemptyset(&blocked_signals);
    sigaddset(&blocked_signals, SIGUSR2);
    for (int offset = 1; offset <= 3; offset++) sigaddset(&blocked_signals, SIGRTMIN + offset);
    sigprocmask(SIG_BLOCK, &blocked_signals, NULL);
}

/* The signals stay pending during all steps, and each must arrive once, with its value. */
static void run_blocked_signals(void) {
    int periodic_signal = SIGRTMIN + 3;
    for (int value = 0; value < 3; value++) CHECK(!sigqueue(getpid(), SIGRTMIN + 1, (union sigval){value + 5}));
    CHECK(!sigqueue(getpid(), SIGUSR2, (union sigval){9}));
    start_timer(SIGRTMIN + 2, 1, 0);
    start_timer(periodic_signal, 1, 500000000);
    FOR_EACH_STEP synchronize_ranks();
    siginfo_t information;
    int periodic_count = 0;
    while (sigtimedwait(&blocked_signals, &information, &(struct timespec){0}) > 0) {
        /* The timer can expire once more during this loop. */
        if (information.si_signo == periodic_signal && periodic_count++) continue;
        printf("signal %d code %d value %d\n", information.si_signo, information.si_code, information.si_value.sival_int);
        RECORD(information.si_value.sival_int);
    }
    CHECK(periodic_count == 1 || periodic_count == 2);
}

MAIN(VARIANT(binding, MPI_THREAD_FUNNELED), VARIANT(registers, MPI_THREAD_FUNNELED), VARIANT(periodic_timers),
     VARIANT(blocked_signals))
