/* A small model with selectable defects. Usage: model STEP_COUNT [OPTION]... */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "respare.h"

enum { WINDOW_STEP_COUNT = 10, LATE_STEP = 150 };

static char **options;

static int has_option(const char *name) {
    for (char **option = options; *option; option++)
        if (strcmp(*option, name) == 0) return 1;
    return 0;
}

static int check(int status) {
    if (status < 0) respare_abort(1, respare_get_error_message());
    return status;
}

static uint64_t read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

static void write_file(const char *path, const char *mode, const void *data, size_t size) {
    FILE *file = fopen(path, mode);
    if (!file || fwrite(data, 1, size, file) != size || fclose(file)) respare_abort(1, path);
}

/* Reads the peak as ROMS does, which fails if it needs more than 32 bits. */
static void report_peak_memory(void) {
    FILE *status = fopen("/proc/self/status", "r");
    char line[4096];
    long kilobytes = 0;
    while (fgets(line, sizeof line, status)) sscanf(line, "VmPeak: %ld", &kilobytes);
    fclose(status);
    if (kilobytes <= 0 || kilobytes > INT32_MAX) respare_abort(1, "VmPeak overflows");
    printf("VmPeak = %ld\n", kilobytes);
}

int main(int argument_count, char **arguments) {
    (void)argument_count;
    uint64_t step_count = strtoull(arguments[1], NULL, 10), step = 0;
    options = arguments + 2;
    if (has_option("read-steps") && scanf("%" SCNu64, &step_count) != 1) return 1;
    int is_rank_1 = strcmp(getenv("RESPARE_RANK"), "1") == 0, uses_files = has_option("files");
    uint64_t flow = has_option("random") ? read_clock() : 1, sum = 0, counter = 0, timer = 0;
    /* The variables of the restart file; `counter` is last, so that it can be left out. */
    uint64_t *saved[] = {&flow, &sum, &counter};
    int saves_counter = !(has_option("forget-counter") && is_rank_1);
    char path[4096];
    check(respare_init());
    if (uses_files) {
        if (check(respare_get_restored_step(&step))) {
            check(respare_get_restart_read_directory(path, sizeof path - 16));
            FILE *file = fopen(strcat(path, "/pickup"), "r");
            for (int index = 0; index < 3 && fread(saved[index], 8, 1, file); index++) {}
            fclose(file);
        }
    } else {
        check(respare_protect("flow", &flow, sizeof flow));
        if (!has_option("forget-sum")) check(respare_protect("sum", &sum, sizeof sum));
        if (saves_counter) check(respare_protect("counter", &counter, sizeof counter));
        if (has_option("timings")) check(respare_protect("timer", &timer, sizeof timer));
        if (check(respare_restore(&step)) && step > 2 && has_option("crash")) abort();
    }
    if (has_option("escape")) write_file("../escaped.txt", "w", "text", 4);
    for (; step < step_count; step++) {
        if (!uses_files) {
            check(respare_checkpoint(step));
        } else if (check(respare_begin_checkpoint(step))) {
            check(respare_get_restart_write_directory(path, sizeof path - 16));
            strcat(path, "/pickup");
            for (int index = 0; index < 2 + saves_counter; index++)
                write_file(path, "a", saved[index], 8);
            check(respare_complete_checkpoint(1));
            if (has_option("perturb")) flow++;
        }
        flow = flow * 6364136223846793005u + (step >= LATE_STEP ? counter : 1);
        counter++;
        if (has_option("slow")) usleep(5000);
        sum += flow;
        timer = read_clock();
        if (step % WINDOW_STEP_COUNT == WINDOW_STEP_COUNT - 1) {
            write_file(is_rank_1 ? "means-1.bin" : "means-0.bin", "a", &sum, sizeof sum);
            sum = 0;
            printf("step %" PRIu64 " flow %" PRIu64 " time %" PRIu64 "\n", step, flow,
                   has_option("timings") ? timer : 0);
        }
    }
    if (has_option("print-counter")) printf("memory usage %" PRIu64 "\n", counter);
    if (has_option("peak-memory")) report_peak_memory();
    return check(respare_finalize());
}
