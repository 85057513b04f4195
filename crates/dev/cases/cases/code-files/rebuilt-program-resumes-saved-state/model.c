/* A model with registered state, whose result depends on the compile-time constant FORCING. */
#include <respare.h>
#include "unmodified.h"

int main(int argc, char **argv) {
    uint64_t step = 0;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() >= 0);
    REQUIRE(respare_protect("value", &value, sizeof value) >= 0);
    REQUIRE(respare_restore(&step) >= 0);
    for (; step < 500; step++) {
        do REQUIRE(respare_checkpoint(step) >= 0);
        while (is_gate_closed(step));
        advance_model();
        value += FORCING;
    }
    finalize_model();
    return respare_finalize();
}
