/* The initialization makes MPI calls until the file argv[2] exists. */
#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH];
    initialize_model(argc, argv);
    REQUIRE(respare_get_output_path("log", RESPARE_OUTPUT_APPEND, path, sizeof path) == 0);
    FILE *log = fopen(path, "w");
    REQUIRE(log && fputs("header\n", log) >= 0 && fclose(log) == 0);
    while (access(argv[2], F_OK) != 0) advance_model();
    log = fopen(path, is_variant("append") ? "a" : "r+");
    REQUIRE(log && fseek(log, 0, SEEK_END) == 0 && fputs("record\n", log) >= 0 && fclose(log) == 0);
    return finalize_model();
}
