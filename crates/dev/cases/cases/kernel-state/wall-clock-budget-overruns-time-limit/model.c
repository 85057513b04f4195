/* Counts the elapsed-time clocks that are behind the calendar at the end, and the waits that have ended although less than their
 * timeout has passed in the steps that count. A timer measures those, since a restore continues it from the cut. */
#include "unmodified.h"
#include <linux/futex.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/times.h>

enum { TIMEOUT_SECONDS = 3, WATCHDOG_SECONDS = 6, TIMER_SECONDS = 1000, CLOCK_COUNT = 5, WAIT_KIND_COUNT = 6 };
void start_watchdog(int timeout_seconds);
int stop_watchdog(void);
static atomic_int started_count;
static int timer;

static double convert_timespec(struct timespec time) { return time.tv_sec + time.tv_nsec / 1e9; }

static double read_clock(clockid_t clock) {
    struct timespec time;
    REQUIRE(!clock_gettime(clock, &time));
    return convert_timespec(time);
}

static double read_timer(void) {
    struct itimerspec setting;
    REQUIRE(!timerfd_gettime(timer, &setting));
    return TIMER_SECONDS - convert_timespec(setting.it_value);
}

/* Stores how far each clock is behind the calendar. MPI_Wtime comes last, since MPI_Init defines its origin. */
static void read_lags(double *lags) {
    double values[CLOCK_COUNT] = {read_clock(CLOCK_MONOTONIC), read_clock(CLOCK_MONOTONIC_RAW), read_clock(CLOCK_BOOTTIME),
                                  times(NULL) / 100.0, MPI_Wtime()};
    for (int index = 0; index < CLOCK_COUNT; index++) lags[index] = read_clock(CLOCK_REALTIME) - values[index];
}

/* Returns whether the wait has ended early. */
static void *wait_for_timeout(void *kind) {
    double start = read_timer();
    struct timespec deadline;
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += TIMEOUT_SECONDS;
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    sem_t semaphore;
    sem_init(&semaphore, 0, 0);
    pthread_mutex_lock(&mutex);
    started_count++;
    switch ((long)kind) {
    case 0: sleep(TIMEOUT_SECONDS); break;
    case 1: poll(NULL, 0, TIMEOUT_SECONDS * 1000); break;
    case 2: clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL); break;
    case 3: sem_clockwait(&semaphore, CLOCK_MONOTONIC, &deadline); break;
    case 4: syscall(SYS_futex, &(int){0}, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, NULL, -1); break;
    /* As in C++'s wait_for, even a spurious wakeup after the deadline counts as the timeout. */
    default: pthread_cond_clockwait(&condition, &mutex, CLOCK_MONOTONIC, &deadline);
    }
    return (void *)(long)(read_timer() - start < TIMEOUT_SECONDS - 1);
}

int main(int argc, char **argv) {
    timer = timerfd_create(CLOCK_MONOTONIC, 0);
    REQUIRE(!timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = TIMER_SECONDS}, NULL));
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    double initial_lags[CLOCK_COUNT], lags[CLOCK_COUNT];
    read_lags(initial_lags);
    pthread_t threads[WAIT_KIND_COUNT];
    for (long kind = 0; kind < WAIT_KIND_COUNT; kind++) REQUIRE(!pthread_create(&threads[kind], NULL, wait_for_timeout, (void *)kind));
    start_watchdog(WATCHDOG_SECONDS);
    while (started_count < WAIT_KIND_COUNT) usleep(1000);
    usleep(100000);
    for (int step = 0; step < 2; step++) advance_model();
    read_lags(lags);
    int counts[2] = {0, stop_watchdog()};
    for (int index = 0; index < CLOCK_COUNT; index++) counts[0] += fabs(lags[index] - initial_lags[index]) > TIMEOUT_SECONDS - 1;
    for (int kind = 0; kind < WAIT_KIND_COUNT; kind++) {
        void *is_early;
        REQUIRE(!pthread_join(threads[kind], &is_early));
        counts[1] += is_early != NULL;
    }
    MPI_Allreduce(MPI_IN_PLACE, counts, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("late_clock_count=%d early_wait_count=%d\n", counts[0], counts[1]);
    return MPI_Finalize();
}
