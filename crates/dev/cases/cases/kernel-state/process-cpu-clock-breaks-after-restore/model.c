#include "unmodified.h"

/* It exceeds the CPU time of a restore and of the remaining steps. */
static const double INITIAL_CPU_SECONDS = 2;

/* Returns -1 after an error. */
static double read_seconds(clockid_t clock_id) {
    struct timespec time;
    return clock_gettime(clock_id, &time) ? -1 : time.tv_sec + 1e-9 * time.tv_nsec;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    clockid_t clock_id = CLOCK_PROCESS_CPUTIME_ID;
    if (!is_variant("constant")) REQUIRE(clock_getcpuclockid(is_variant("own_id") ? getpid() : 0, &clock_id) == 0);
    while (rank == 0 && read_seconds(CLOCK_PROCESS_CPUTIME_ID) < INITIAL_CPU_SECONDS) {}
    int error_count = 0, decrease_count = 0;
    double previous_seconds = 0;
    for (int step = 0; step < 20; step++) {
        advance_model();
        double seconds = read_seconds(clock_id);
        error_count += seconds < 0;
        decrease_count += seconds >= 0 && seconds < previous_seconds;
        previous_seconds = seconds;
    }
    if (rank == 0) printf("has_error=%d has_decreased=%d\n", error_count > 0, decrease_count > 0);
    return MPI_Finalize();
}
