/* Computes until the stop flag is set, and then writes the file `restart`. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model();; step++) {
        checkpoint_model();
        if (respare_is_stop_requested() > 0) break;
        advance_model();
    }
    if (rank == 0) {
        FILE *file = fopen("restart", "w");
        REQUIRE(file && fputs("restart written\n", file) >= 0 && !fclose(file));
    }
    return finalize_model();
}
