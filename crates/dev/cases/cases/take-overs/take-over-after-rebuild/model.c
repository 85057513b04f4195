/* Prints a value that depends on FORCING of this file, and with LIBRARY on that of a shared library. */
#ifdef LIBRARY
double get_forcing(void) { return FORCING; }
#else
#define STEP_COUNT 20
#include <respare.h>
#include "unmodified.h"

double get_forcing(void);

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    uint64_t step = 0;
#ifdef REGIONS
    REQUIRE(respare_init() >= 0 && respare_protect("value", &value, sizeof value) >= 0 && respare_restore(&step) >= 0);
#endif
    for (; step < STEP_COUNT; step++) {
#ifdef REGIONS
        do REQUIRE(respare_checkpoint(step) >= 0);
        while (is_gate_closed(step));
#endif
        advance_model();
        value -= FORCING + get_forcing();
    }
    finalize_model();
#ifdef REGIONS
    return respare_finalize();
#endif
}
#endif
