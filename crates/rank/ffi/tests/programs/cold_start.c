/* Writes restart files but never reads them, like a model that is resumed at step 0. A fresh process
 * saves at the step in argv[1] and waits to be killed. */
#include <stdlib.h>
#include <unistd.h>

#include "check.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 16];
    uint64_t step = atoi(argv[argc - 1]);
    CHECK(respare_init() == 0);
    int is_restored = respare_get_restored_step(&step), is_due = respare_begin_checkpoint(step);
    CHECK(is_due >= 0);
    if (is_due) {
        CHECK(respare_get_restart_write_directory(path, RESPARE_MAX_PATH) == 0);
        FILE *file = fopen(strcat(path, "/restart"), "w");
        CHECK(file && fputs("state", file) >= 0 && fclose(file) == 0);
        CHECK(respare_complete_checkpoint(1) == 0);
    }
    while (!is_restored) pause();
    return respare_finalize();
}
