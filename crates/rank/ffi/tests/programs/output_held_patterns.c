/* Holds a log across steps, and in step 2 applies argv[1] to it: "rotate" or "rename". */
#include "output_common.h"

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    long step = start_rank();
    FILE *file = fopen(format("first-%d", rank), "w");
    CHECK(file);
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        const char *name = format("second-%d", rank);
        if (step == 2 && strcmp(arguments[1], "rotate") == 0) CHECK(freopen(name, "w", file));
        if (step == 2 && strcmp(arguments[1], "rename") == 0)
            CHECK(rename(format("first-%d", rank), name) == 0);
        fprintf(file, "%ld\n", step);
    }
    return respare_finalize();
}
