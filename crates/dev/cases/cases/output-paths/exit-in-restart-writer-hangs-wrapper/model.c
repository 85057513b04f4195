/* In the first restart writer after step 0, rank 0 exits with status 3, or gets SIGKILL if it can remove the file argv[2]. */
#include <signal.h>

#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_restart_read_directory(path, RESPARE_MAX_PATH) >= 0);
    /* The program runs until the fault has happened. */
    for (; step < 10 || access(argv[2], F_OK) == 0; step++) {
        if (respare_begin_checkpoint(step) == 1) {
            if (step > 0 && is_variant("exit")) exit(3);
            if (step > 0 && unlink(argv[2]) == 0) raise(SIGKILL);
            REQUIRE(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
            FILE *file = fopen(strcat(path, "/restart"), "w");
            REQUIRE(respare_complete_checkpoint(file && fclose(file) == 0) == 0);
        }
        advance_model();
    }
    MPI_Finalize();
    return respare_finalize() < 0;
}
