/* The main thread polls for a file, and gives up with an alarm and siglongjmp. An idle second thread stands for those of
 * OpenMP or BLAS. Linux gives a process's signal to its main thread unless that blocks it. */
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/time.h>

#include "unmodified.h"

/* A signal can fall between two calls, so there are many timeouts. */
enum { TIMEOUT_COUNT = 40, TIMEOUT_MICROSECONDS = 5000 };

static sigjmp_buf timeout_context;

/* The jump would crash on another thread, which the exit makes deterministic. */
static void handle_timeout(int signal_number) {
    if (gettid() != getpid()) {
        static const char message[] = "the handler runs on another thread\n";
        _exit(write(STDERR_FILENO, message, sizeof message - 1) > 0 ? 7 : 8);
    }
    siglongjmp(timeout_context, signal_number);
}

static void *wait_forever(void *argument) {
    for (;;) pause();
    return argument;
}

static void wait_for_file(const char *path) {
    struct stat status;
    if (sigsetjmp(timeout_context, 1)) return;
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = TIMEOUT_MICROSECONDS}, NULL) == 0);
    while (is_variant("pause")) pause();
    while (stat(path, &status)) {}
}

int main(int argc, char **argv) {
    pthread_t thread;
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    signal(SIGALRM, handle_timeout);
    REQUIRE(pthread_create(&thread, NULL, wait_forever, NULL) == 0);
    for (int step = 0; step < 30; step++) {
        advance_model();
        for (int index = 0; step == 10 && rank == 0 && index < TIMEOUT_COUNT; index++) wait_for_file("forcing.ready");
    }
    return finalize_model();
}
