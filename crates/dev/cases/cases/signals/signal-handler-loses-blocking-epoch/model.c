/* Fills a region of 16 MiB with random numbers in step 1. After SIGUSR1, it writes the file `restart` and exits. */
#include <signal.h>

#include "model.h"

/* The padding keeps the flag in a segment that step 1 does not change. */
static struct {
    char leading_padding[4 << 20];
    volatile sig_atomic_t is_stop_requested;
    char trailing_padding[4 << 20];
} settings;
static long field[2 << 20];

static void request_stop(int signal_number) { settings.is_stop_requested = 1; }

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    signal(SIGUSR1, request_stop);
    REQUIRE(respare_protect("settings", &settings, sizeof settings) >= 0);
    REQUIRE(respare_protect("field", field, sizeof field) >= 0);
    restore_model();
    for (int is_stopping = 0; !is_stopping; step++) {
        checkpoint_model();
        if (step == 1)
            for (size_t index = 0; index < sizeof field / sizeof *field; index++) field[index] = random() << 32 ^ random();
        usleep(12000);
        is_stopping = settings.is_stop_requested;
        MPI_Allreduce(MPI_IN_PLACE, &is_stopping, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) {
        FILE *restart = fopen("restart", "w");
        REQUIRE(restart && fputs("stopped", restart) >= 0 && fclose(restart) == 0);
    }
    return finalize_model();
}
