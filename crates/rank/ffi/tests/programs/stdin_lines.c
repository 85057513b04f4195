/* Every rank copies one 8-byte line of stdin to stdout per step, and at the end counts the rest. */
#include "output_common.h"

int main(void) {
    char line[16];
    long step = start_rank(), remaining_count = 0;
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        /* Skipping lines makes the stream refill its buffer in most steps. */
        for (int index = 0; index < 300; index++)
            if (fgets(line, sizeof line, stdin) && index == 0) printf("%d: %s", rank, line);
    }
    while (fgets(line, sizeof line, stdin)) remaining_count++;
    if (remaining_count > 0) printf("%d: %ld more\n", rank, remaining_count);
    return respare_finalize();
}
