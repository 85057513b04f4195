#include "model.h"

#define FILE_COUNT 100

static char content[600000];

/* Runs until the case interrupts the job. */
int main(int argc, char **argv) {
    initialize_model(argc, argv);
    char directory[RESPARE_MAX_PATH], path[RESPARE_MAX_PATH + 32];
    memset(content, 1, sizeof content);
    REQUIRE(respare_get_restart_read_directory(directory, sizeof directory) >= 0);
    for (restore_model();; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            REQUIRE(respare_get_restart_write_directory(directory, sizeof directory) >= 0);
            for (int index = 0; index < FILE_COUNT; index++) {
                snprintf(path, sizeof path, "%s/tile-%d", directory, index);
                FILE *file = fopen(path, "w");
                REQUIRE(file && fwrite(content, sizeof content, 1, file) == 1 && !fclose(file));
            }
            REQUIRE(respare_complete_checkpoint(1) >= 0);
        }
        advance_model();
    }
}
