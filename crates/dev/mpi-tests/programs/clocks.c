/* A thread reads the clocks without a pause, so cuts interrupt it inside the vDSO. */
#include "common.h"

#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/time.h>
#include <time.h>

static atomic_bool must_stop;

static void *read_clocks(void *argument) {
    time_t start = time(NULL);
    for (struct timespec previous = {0}, now; !must_stop; previous = now) {
        struct timeval calendar_time;
        struct timespec coarse_time;
        CHECK(!clock_gettime(CLOCK_MONOTONIC, &now) && now.tv_sec >= previous.tv_sec);
        CHECK(!clock_gettime(CLOCK_REALTIME_COARSE, &coarse_time) && coarse_time.tv_sec >= start);
        CHECK(!gettimeofday(&calendar_time, NULL) && calendar_time.tv_sec >= start);
        CHECK(time(NULL) >= start && sched_getcpu() >= 0);
    }
    return argument;
}

static void run_reading_thread(void) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, read_clocks, NULL));
    FOR_EACH_STEP delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
    must_stop = 1;
    CHECK(!pthread_join(thread, NULL));
}

MAIN(VARIANT(reading_thread, MPI_THREAD_FUNNELED))
