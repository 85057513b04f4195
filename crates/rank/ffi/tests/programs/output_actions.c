/* Applies the action argv[1] to the path argv[2] in each of 20 steps, which last 5 ms. */
#include "output_common.h"

static void read_byte(const char *path, const char *mode) {
    FILE *stream = fopen(path, mode);
    if (stream) fgetc(stream), fclose(stream);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3);
    const char *action = arguments[1], *path = arguments[2];
    long step = start_rank();
    FILE *held = strcmp(action, "hold") == 0 ? fopen(path, "w") : NULL;
    for (long step_count = step < 20 ? 20 : step + 1; step < step_count; step++) {
        CHECK(respare_checkpoint(step) >= 0 && usleep(5000) == 0);
        if (held) fputs("line\n", held);
        if (strcmp(action, "append") == 0) write_text(path, "a", "line\n");
        if (strcmp(action, "replace") == 0) write_text(path, "w", "line\n");
        if (strcmp(action, "update") == 0) write_text(path, "r+", "line\n");
        if (strcmp(action, "extend") == 0) write_at(path, 5 * step, "line\n");
        if (strcmp(action, "read-as-fortran") == 0) CHECK(fclose(fopen(path, "r+")) == 0);
        if (strcmp(action, "read-back") == 0) write_text(path, "w", "line\n"), read_byte(path, "r");
        if (strcmp(action, "carry") == 0) read_byte(path, "r"), write_text(path, "w", "line\n");
        if (strcmp(action, "carry-as-fortran") == 0) read_byte(path, "r+"), write_text(path, "w", "line\n");
        if (strcmp(action, "carry-far") == 0) {
            /* It continues until the file is lost, as with a node. */
            if (step == 1) write_text(path, "w", "line\n");
            if (step == step_count - 1 && access(path, F_OK) == 0) step_count++;
            if (step == step_count - 1) read_byte(path, "r");
        }
        if (strcmp(action, "remove") == 0) unlink(path);
        if (strcmp(action, "rename") == 0) {
            write_text("source", "w", "line\n");
            rename("source", path);
        }
    }
    return respare_finalize();
}
