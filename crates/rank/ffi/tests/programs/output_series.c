/* Starts a new file in every step, and opens the first step's file during its initialization. With
 * the argument "header", each file gets one. With "unused", it writes one file with an unused name. */
#include "output_common.h"

static FILE *start_file(long index, const char *way) {
    FILE *file = fopen(format("series-%d-%ld", rank, index), "w");
    CHECK(file && (strcmp(way, "header") != 0 || fputs("header\n", file) >= 0));
    return file;
}

int main(int argument_count, char **arguments) {
    const char *way = argument_count > 1 ? arguments[1] : "";
    long step = start_rank(), is_series = strcmp(way, "unused") != 0, index = is_series ? step : 0;
    while (!is_series && access(format("series-%d-%ld", rank, index), F_OK) == 0) index++;
    FILE *file = start_file(index, way);
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        if (is_series && index != step) {
            CHECK(fclose(file) == 0);
            file = start_file(index = step, way);
        }
        fprintf(file, "%ld\n", step);
    }
    return respare_finalize();
}
