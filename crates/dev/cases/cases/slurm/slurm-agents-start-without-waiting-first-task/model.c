/* The variant `next` prints the file `restart`. Any other writes it after SIGTERM; the gate of step 1 stands for the time that takes. */
#include "unmodified.h"
#include <signal.h>

static volatile sig_atomic_t has_signal;

static void record_signal(int number) { has_signal = 1; }

int main(int argc, char **argv) {
    signal(SIGTERM, record_signal);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (is_variant("next")) {
        FILE *restart = fopen("restart", "r");
        REQUIRE(restart);
        if (rank == 0) fprintf(stderr, "the next job starts from %c\n", fgetc(restart));
        return MPI_Finalize();
    }
    for (int is_stopping = 0; !is_stopping; sleep_one_step()) {
        int local_flag = has_signal;
        MPI_Allreduce(&local_flag, &is_stopping, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    fprintf(stderr, "writing the restart\n");
    wait_at_gate(1);
    FILE *restart = rank ? NULL : fopen("restart", "w");
    REQUIRE(rank || (restart && fputs("2\n", restart) >= 0 && !fclose(restart)));
    return MPI_Finalize();
}
