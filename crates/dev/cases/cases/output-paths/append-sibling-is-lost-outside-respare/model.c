#include "model.h"

static void write_step(const char *path) {
    FILE *file = fopen(path, "w");
    REQUIRE(file && fprintf(file, "%d", (int)step) == 1 && fclose(file) == 0);
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 8];
    initialize_model(argc, argv);
    int mode = RESPARE_OUTPUT_APPEND | (is_variant("shared") ? RESPARE_OUTPUT_SHARED : 0);
    for (restore_model(); step < 2; step++) {
        checkpoint_model();
        REQUIRE(respare_get_output_path("frames/log", mode, path, RESPARE_MAX_PATH) == 0);
        if (rank == 0) write_step(path), write_step(strcat(path, ".idx"));
        advance_model();
    }
    return finalize_model();
}
