/* Locks each new output file as HDF5 does. */
#include "model.h"

#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    for (; step < 20; step++) {
        checkpoint_model();
        char name[32], path[RESPARE_MAX_PATH];
        snprintf(name, sizeof name, "history.%d", rank);
        REQUIRE(respare_get_output_path(name, RESPARE_OUTPUT_CREATE, path, sizeof path) >= 0);
        int descriptor = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644);
        if (!getenv("CONTROL")) REQUIRE(flock(descriptor, LOCK_EX | LOCK_NB) == 0);
        dprintf(descriptor, "%.17g\n", value);
        REQUIRE(close(descriptor) == 0);
        advance_model();
    }
    return finalize_model();
}
