/* Rank 0 runs the shell command argv[1] after its last step. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 12; step++) {
        checkpoint_model();
        advance_model();
    }
    if (rank == 0) REQUIRE(!system(argv[1]));
    return finalize_model();
}
