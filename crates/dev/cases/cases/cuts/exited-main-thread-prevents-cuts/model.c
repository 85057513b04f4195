/* A second thread runs the time loop, and writes a log that it holds open. */
#include <pthread.h>

#include "unmodified.h"

static FILE *log_file;
static int step;
static pthread_t main_thread;

static void run_steps(int end_step) {
    for (; step < end_step; step++) {
        advance_model();
        REQUIRE(fprintf(log_file, "%d %.17g\n", step, value) > 0 && fflush(log_file) == 0);
    }
}

static void *finish_model(void *argument) {
    void *result = NULL;
    if (is_variant("joined_exit")) REQUIRE(pthread_join(main_thread, &result) == 0 && result == &step);
    run_steps(STEP_COUNT);
    exit(finalize_model());
    return argument;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SERIALIZED);
    char path[32];
    snprintf(path, sizeof path, "log-%d", rank);
    REQUIRE(log_file = fopen(path, "w"));
    run_steps(STEP_COUNT / 2);
    main_thread = pthread_self();
    pthread_t thread;
    REQUIRE(pthread_create(&thread, NULL, finish_model, NULL) == 0);
    if (!is_variant("join")) pthread_exit(&step);
    return pthread_join(thread, NULL);
}
