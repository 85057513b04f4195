#include "model.h"

static void append_line(const char *text) {
    FILE *log = fopen("log", "a");
    REQUIRE(log && fprintf(log, "%s %lu\n", text, step) > 0 && fclose(log) == 0);
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_restart_read_directory(path, RESPARE_MAX_PATH) >= 0);
    for (; step < 40; step++) {
        do {
            if (respare_begin_checkpoint(step) != 1) continue;
            if (getenv("CONTROL")) printf("restart %lu\n", step);
            else append_line("restart");
            REQUIRE(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
            FILE *file = fopen(strcat(path, "/restart"), "w");
            REQUIRE(respare_complete_checkpoint(file && fclose(file) == 0) == 0);
        } while (is_gate_closed(step));
        advance_model();
        append_line("step");
    }
    return finalize_model();
}
