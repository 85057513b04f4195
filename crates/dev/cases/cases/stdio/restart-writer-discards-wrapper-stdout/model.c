/* Prints a line in each step. Its restart writer prints on both streams, and takes a few milliseconds. */
#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_restart_read_directory(path, RESPARE_MAX_PATH) >= 0);
    for (; step < 100; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            printf("writing the restart of step %lu\n", step);
            fprintf(stderr, "writing to stderr\n");
            usleep(100000);
            REQUIRE(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
            FILE *file = fopen(strcat(path, "/restart"), "w");
            REQUIRE(respare_complete_checkpoint(file && fclose(file) == 0) == 0);
        }
        advance_model();
        printf("step %lu\n", step);
    }
    MPI_Finalize();
    return respare_finalize() < 0;
}
