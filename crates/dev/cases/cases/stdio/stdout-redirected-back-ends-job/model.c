#include "model.h"

int main(int argc, char **argv) {
    char name[32];
    initialize_model(argc, argv);
    snprintf(name, sizeof name, "log.%d", rank);
    int original_stdout = dup(STDOUT_FILENO);
    REQUIRE(freopen(name, "w", stdout));
    for (restore_model(); step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        printf("%lu %.17g\n", step, value);
        if (step == 10 && rank == 0 && !getenv("CONTROL"))
            REQUIRE(fflush(stdout) == 0 && dup2(original_stdout, STDOUT_FILENO) >= 0);
    }
    return finalize_model();
}
