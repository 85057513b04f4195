/* model PATH: appends its process id to PATH, ignores SIGTERM, and runs for a minute. */
#include <signal.h>
#include "model.h"

int main(int argc, char **argv) {
    signal(SIGTERM, SIG_IGN);
    signal(SIGUSR1, _exit);
    initialize_model(argc, argv);
    restore_model();
    FILE *file = fopen(argv[1], "a");
    REQUIRE(file && fprintf(file, "pid %d\n", getpid()) && !fclose(file));
    for (; step < 5000; step++) {
        checkpoint_model();
        advance_model();
    }
    return finalize_model();
}
