/* A writer that stores an index in PATH.idx beside its data in PATH, as many file formats do. */
#include "model.h"

static void write_text(const char *path, const char *text) {
    FILE *file = fopen(path, "a");
    REQUIRE(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 8];
    initialize_model(argc, argv);
    for (; step < 80; step++) {
        checkpoint_model();
        advance_model();
        if (step != 10 || (rank != 0 && !is_variant("shared"))) continue;
        int mode = RESPARE_OUTPUT_APPEND | (is_variant("shared") ? RESPARE_OUTPUT_SHARED : 0);
        REQUIRE(respare_get_output_path("field.dat", mode, path, RESPARE_MAX_PATH) == 0);
        if (rank != 0) continue;
        write_text(path, "data\n");
        write_text(strcat(path, ".idx"), "index\n");
    }
    return finalize_model();
}
