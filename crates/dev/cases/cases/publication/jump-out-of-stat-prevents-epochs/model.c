#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/time.h>

#include "unmodified.h"

/* A signal can fall between two calls, so there are many timeouts. */
enum { TIMEOUT_COUNT = 40, TIMEOUT_MICROSECONDS = 5000 };

static sigjmp_buf timeout_context;

static void handle_timeout(int signal_number) { siglongjmp(timeout_context, signal_number); }

static void wait_for_file(const char *path) {
    struct stat status;
    if (sigsetjmp(timeout_context, 1)) return;
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = TIMEOUT_MICROSECONDS}, NULL) == 0);
    while (is_variant("pause")) pause();
    while (is_variant("stat") ? stat(path, &status) : access(path, F_OK)) {}
}

static void *exit_thread(void *argument) { return argument; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    pthread_t thread;
    if (getenv("HAS_THREAD")) REQUIRE(!pthread_create(&thread, NULL, exit_thread, NULL) && !pthread_join(thread, NULL));
    signal(SIGALRM, handle_timeout);
    for (int step = 0; step < 30; step++) {
        advance_model();
        for (int index = 0; step == 10 && rank == 0 && index < TIMEOUT_COUNT; index++) wait_for_file("forcing.ready");
    }
    return finalize_model();
}
