#include "model.h"

int main(int argc, char **argv) {
    char name[32];
    int original_stderr = dup(STDERR_FILENO);
    REQUIRE(freopen("/dev/null", "w", stderr));
    initialize_model(argc, argv);
    snprintf(name, sizeof name, "log.%d", rank);
    REQUIRE(freopen(name, "w", stderr));
    for (restore_model(); step < 60; step++) {
        checkpoint_model();
        advance_model();
        REQUIRE(fprintf(stderr, "%lu %.17g\n", step, value) > 0 && fflush(stderr) == 0);
        if (step == 10 && !getenv("CONTROL")) REQUIRE(dup2(original_stderr, STDERR_FILENO) >= 0 && close(original_stderr) == 0);
    }
    struct stat status;
    REQUIRE(fstat(STDERR_FILENO, &status) == 0 && (S_ISFIFO(status.st_mode) || getenv("CONTROL")));
    return finalize_model();
}
