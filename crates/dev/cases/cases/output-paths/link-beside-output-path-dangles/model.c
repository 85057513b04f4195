#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 60; step++) {
        checkpoint_model();
        advance_model();
        if (rank != 0 || step != 30) continue;
        char path[4096], link_path[4200];
        REQUIRE(respare_get_output_path("restart/state.30", RESPARE_OUTPUT_CREATE, path, sizeof path) >= 0);
        FILE *file = fopen(path, "w");
        REQUIRE(file && fputs("state\n", file) >= 0 && !fclose(file));
        sprintf(link_path, "%.*slatest", (int)(basename(path) - path), path);
        REQUIRE(!symlink(is_variant("1") ? "state.30" : basename(path), link_path));
    }
    return finalize_model();
}
