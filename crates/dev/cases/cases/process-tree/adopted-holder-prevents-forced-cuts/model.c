/* The rank is a child subreaper if argv[1] is "subreaper". It computes without MPI calls while the gate of step 1000 is closed. */
#include <sys/prctl.h>

#include "unmodified.h"

enum { STATE_WORD_COUNT = (32 << 20) / sizeof(uint64_t) };

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(prctl(PR_SET_CHILD_SUBREAPER, is_variant("subreaper")) == 0);
    volatile uint64_t *state = malloc(STATE_WORD_COUNT * sizeof *state);
    /* With 41 random bits per word, the state fits only in packed form. */
    for (uint64_t index = 0, word = 1; index < STATE_WORD_COUNT; index++) {
        word = word * 6364136223846793005 + 1;
        state[index] = word >> 23;
    }
    wait_at_gate(1);
    fputs("computation begins\n", stderr);
    while (access(get_gate_path(1000), F_OK) == 0)
        for (int index = 0; index < 1000000; index++) state[0] += index;
    return finalize_model();
}
