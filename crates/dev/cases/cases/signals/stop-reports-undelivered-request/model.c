/* Computes 800 steps, unless the stop flag is set before. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 800; step++) {
        checkpoint_model();
        if (respare_is_stop_requested() > 0) break;
        advance_model();
    }
    if (rank == 0) puts(step < 800 ? "stopped" : "not stopped");
    return finalize_model();
}
