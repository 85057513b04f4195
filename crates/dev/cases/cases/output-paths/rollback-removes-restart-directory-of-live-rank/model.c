#include "model.h"

#define FILE_COUNT 5000

/* In an epoch after step 0, each rank reopens its restart files until the file argv[1] exists. */
int main(int argc, char **argv) {
    initialize_model(argc, argv);
    char directory[RESPARE_MAX_PATH], path[RESPARE_MAX_PATH + 32];
    REQUIRE(respare_get_restart_read_directory(directory, sizeof directory) >= 0);
    for (restore_model(); step < STEP_COUNT; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            REQUIRE(respare_get_restart_write_directory(directory, sizeof directory) >= 0);
            for (long index = 0; step > 0 && access(argv[1], F_OK); index++) {
                snprintf(path, sizeof path, "%s/tile-%ld", directory, index % FILE_COUNT);
                FILE *file = fopen(path, index < FILE_COUNT ? "w" : "r+");
                REQUIRE(file && !fclose(file));
                if (index == FILE_COUNT) fprintf(stderr, "restart files created\n");
            }
            REQUIRE(respare_complete_checkpoint(1) >= 0);
        }
        if (access(argv[1], F_OK)) usleep(200000);
        advance_model();
    }
    return finalize_model();
}
