#include "model.h"

static char content[16 << 20];

/* Writes argv[1] restart files of argv[2] bytes, and one of argv[3] bytes. */
int main(int argc, char **argv) {
    initialize_model(argc, argv);
    char directory[RESPARE_MAX_PATH], path[RESPARE_MAX_PATH + 32];
    memset(content, 1, sizeof content);
    REQUIRE(respare_get_restart_read_directory(directory, sizeof directory) >= 0);
    for (restore_model(); step < STEP_COUNT; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            REQUIRE(respare_get_restart_write_directory(directory, sizeof directory) >= 0);
            for (int index = 0; index <= atoi(argv[1]); index++) {
                snprintf(path, sizeof path, "%s/tile-%d", directory, index);
                FILE *file = fopen(path, "w");
                REQUIRE(file && fwrite(content, atoi(argv[index ? 2 : 3]), 1, file) == 1 && !fclose(file));
            }
            REQUIRE(respare_complete_checkpoint(1) >= 0);
        }
        /* The job outlasts the case's waits unless the file argv[4] exists. */
        if (access(argv[4], F_OK)) usleep(500000);
        advance_model();
    }
    return finalize_model();
}
