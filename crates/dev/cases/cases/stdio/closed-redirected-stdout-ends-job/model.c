#include "model.h"

int main(int argc, char **argv) {
    char name[32];
    initialize_model(argc, argv);
    snprintf(name, sizeof name, "log.%d", rank);
    REQUIRE(freopen(name, "w", stdout));
    for (restore_model(); step < 120; step++) {
        checkpoint_model();
        advance_model();
        if (rank == 0 || step <= 10) printf("%lu %.17g\n", step, value);
        if (step != 10 || getenv("CONTROL")) continue;
        if (rank == 0) REQUIRE(freopen("/dev/null", "w", stdout));
        else REQUIRE(fclose(stdout) == 0);
    }
    return finalize_model();
}
