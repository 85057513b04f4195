/* Reads through descriptors that were opened before the file changed. With the argument "child",
 * another process changes the input. */
#include "output_common.h"

static long read_counter(int descriptor) {
    char text[8] = "";
    CHECK(pread(descriptor, text, sizeof text - 1, 0) > 0);
    return atol(text);
}

int main(int argument_count, char **arguments) {
    long step = start_rank();
    const char *names[] = {strdup(format("input-%d", rank)), strdup(format("output-%d", rank))};
    if (step == 0) write_text(names[1], "w", "0");
    int readers[] = {open(names[0], O_RDONLY), open(names[1], O_RDONLY)};
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        if (argument_count > 1 && strcmp(arguments[1], "child") == 0)
            CHECK(system(format("echo %ld > %s", step + 1, names[0])) == 0);
        else
            write_at(names[0], 0, format("%ld", step + 1));
        CHECK(system(format("echo %ld > %s", step + 1, names[1])) == 0);
        printf("%ld %ld\n", read_counter(readers[0]), read_counter(readers[1]));
    }
    return respare_finalize();
}
