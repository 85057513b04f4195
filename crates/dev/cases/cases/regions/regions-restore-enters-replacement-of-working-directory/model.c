/* Works in the directory `experiment`, where it writes `settings` at its start and `result` at its end. */
#include "model.h"

static void write_file(const char *path) {
    FILE *file = fopen(path, "w");
    REQUIRE(file && fputs("first\n", file) >= 0 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    REQUIRE((!mkdir("experiment", 0777) || errno == EEXIST) && !chdir("experiment"));
    write_file("settings");
    for (restore_model(); step < 10; step++) {
        checkpoint_model();
        advance_model();
        REQUIRE(printf("step %d\n", (int)step) > 0 && !fflush(stdout));
    }
    write_file("result");
    return finalize_model();
}
