#include "model.h"

static char state[4 << 20];

/* Step 0 lasts until the file argv[1] exists. */
int main(int argc, char **argv) {
    initialize_model(argc, argv);
    memset(state, 1 + rank, sizeof state);
    REQUIRE(respare_protect("state", state, sizeof state) >= 0);
    for (restore_model(); step < 20; step++) {
        checkpoint_model();
        while (access(argv[1], F_OK)) usleep(10000);
        advance_model();
    }
    return finalize_model();
}
