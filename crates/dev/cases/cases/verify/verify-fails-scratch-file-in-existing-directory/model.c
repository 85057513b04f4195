/* Step 2 creates the scratch file argv[1], and step 7 removes it. All state is registered. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 12; step++) {
        checkpoint_model();
        advance_model();
        if (rank == 0 && step == 2) REQUIRE(!close(creat(argv[1], 0666)));
        if (rank == 0 && step == 7) REQUIRE(!unlink(argv[1]));
    }
    return finalize_model();
}
