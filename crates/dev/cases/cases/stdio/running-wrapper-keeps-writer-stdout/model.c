/* The restart writer prints through a duplicate of stdout. */
#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    initialize_model(argc, argv);
    FILE *log = fdopen(dup(STDOUT_FILENO), "w");
    restore_model();
    REQUIRE(respare_get_restart_read_directory(path, RESPARE_MAX_PATH) >= 0);
    for (; step < 20; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            REQUIRE(fprintf(log, "writing the restart\n") > 0 && fflush(log) == 0);
            REQUIRE(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
            FILE *file = fopen(strcat(path, "/restart"), "w");
            REQUIRE(respare_complete_checkpoint(file && fclose(file) == 0) == 0);
        }
        advance_model();
    }
    REQUIRE(fputs("finished\n", log) >= 0 && fflush(log) == 0);
    MPI_Finalize();
    return respare_finalize() < 0;
}
