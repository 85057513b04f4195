/* Prints the time of respare_checkpoint when no epoch is due. Run it with
 * `respare run --ranks 1 --checkpoint-interval 1h`. */
#include <respare.h>
#include <stdio.h>
#include <time.h>

int main(void) {
    const uint64_t call_count = 20000000;
    struct timespec start, end;
    if (respare_init() < 0 || respare_checkpoint(0) < 0) return 1;
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (uint64_t step = 1; step <= call_count; step++)
        if (respare_checkpoint(step) < 0) return 1;
    clock_gettime(CLOCK_MONOTONIC, &end);
    double nanoseconds = 1e9 * (end.tv_sec - start.tv_sec) + (end.tv_nsec - start.tv_nsec);
    printf("C: %.1f ns per call\n", nanoseconds / call_count);
    return respare_finalize();
}
