/* The restart writer appends the buffered records to a log, and a line that names its restart file. It opens the log as
 * gfortran does for POSITION='APPEND': with O_RDWR and a seek. With argv[1], that line has no path. */
#include "model.h"

static void append_records(const char *restart_path) {
    static uint64_t flushed_step;
    int descriptor = open("log", O_RDWR | O_CREAT, 0666);
    REQUIRE(descriptor >= 0 && lseek(descriptor, 0, SEEK_END) >= 0);
    while (flushed_step < step) dprintf(descriptor, "record %lu\n", flushed_step++);
    dprintf(descriptor, "restart: %s\n", restart_path);
    REQUIRE(close(descriptor) == 0);
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_restart_read_directory(path, sizeof path) >= 0);
    for (; step < 40; step++) {
        do {
            if (respare_begin_checkpoint(step) != 1) continue;
            REQUIRE(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
            REQUIRE(!close(creat(strcat(path, "/restart"), 0666)));
            append_records(argc > 1 ? "written" : path);
            REQUIRE(respare_complete_checkpoint(1) == 0);
        } while (is_gate_closed(step));
        advance_model();
    }
    append_records("none");
    return finalize_model();
}
