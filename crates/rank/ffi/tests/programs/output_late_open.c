/* Opens a file on first use, in the way that argv[1] names, and holds it across steps. */
#include "output_common.h"

int main(int argument_count, char **arguments) {
    CHECK(argument_count <= 2);
    const char *way = argument_count == 2 ? arguments[1] : "append";
    long step = start_rank();
    FILE *file = NULL;
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        const char *name = format("late-%d", rank);
        if (!file && strcmp(way, "truncate") == 0) file = fopen(name, "w");
        if (!file && strcmp(way, "append") == 0) file = fopen(name, "a");
        if (!file && strcmp(way, "recreate") == 0) unlink(name);
        if (!file) {
            CHECK((file = fdopen(open(name, O_WRONLY | O_CREAT, 0666), "w")) != NULL);
            CHECK(strcmp(way, "seek") != 0 || fseek(file, 0, SEEK_END) == 0);
        }
        CHECK(fputs("line\n", file) >= 0);
    }
    return respare_finalize();
}
