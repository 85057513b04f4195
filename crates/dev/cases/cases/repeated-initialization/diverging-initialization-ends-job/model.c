/* Loads $LATE_LIBRARY in step 1, and prints argv[1] after its last step. */
#include "model.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < STEP_COUNT; step++) {
        checkpoint_model();
        if (step > 0) REQUIRE(dlopen(getenv("LATE_LIBRARY"), RTLD_NOW));
        advance_model();
    }
    puts(variant);
    MPI_Finalize();
    return respare_finalize() < 0;
}
