/* Holds a file across steps, in the way that argv[1] names. A restore cannot continue it. */
#include "output_common.h"

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    const char *way = arguments[1];
    long step = start_rank();
    FILE *file = strcmp(way, "pipe") == 0         ? popen("cat > log", "w")
                 : strcmp(way, "compressed") == 0 ? fopen("log.gz", "w")
                                                  : fopen("first", "w");
    CHECK(file);
    /* The signature of NetCDF. */
    if (strncmp(way, "dataset", 7) == 0) fputs("CDF\1", file);
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        if (step == 2 && strcmp(way, "rotate") == 0) CHECK(freopen("second", "w", file));
        if (step == 2 && strcmp(way, "rename") == 0) CHECK(rename("first", "second") == 0);
        if (strcmp(way, "dataset-unsynced") != 0) fprintf(file, "%ld\n", step);
    }
    return respare_finalize();
}
