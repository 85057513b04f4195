/* A writer that stores an index beside its data in PATH: in PATH.idx or in index.txt. */
#include "model.h"

static void write_text(const char *path, const char *text) {
    FILE *file = fopen(path, "w");
    REQUIRE(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH + 8];
    initialize_model(argc, argv);
    for (; step < 40; step++) {
        checkpoint_model();
        advance_model();
        if (rank != 0 || step != 10) continue;
        REQUIRE(respare_get_output_path("field.dat", RESPARE_OUTPUT_CREATE, path, RESPARE_MAX_PATH) == 0);
        write_text(path, "data\n");
        char *separator = strrchr(path, '/');
        if (is_variant("suffix")) strcat(path, ".idx");
        else strcpy(separator ? separator + 1 : path, "index.txt");
        write_text(path, "index\n");
    }
    return finalize_model();
}
