/* After signal argv[1], the model computes 100 more steps, reports a restart and exits. */
#include <respare.h>
#include <signal.h>
#include "unmodified.h"

static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = number != 0; }

int main(int argc, char **argv) {
    uint64_t step = 0;
    int has_handler = 0, steps_after_signal = 0, is_signaled;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() >= 0);
    REQUIRE(respare_protect("value", &value, sizeof value) >= 0);
    REQUIRE(respare_protect("has_signal", (void *)&has_signal, sizeof has_signal) >= 0);
    REQUIRE(respare_protect("steps_after_signal", &steps_after_signal, sizeof(int)) >= 0);
    REQUIRE(respare_restore(&step) >= 0);
    for (; step < 600 && steps_after_signal < 100; step++) {
        REQUIRE(respare_checkpoint(step) >= 0);
        if (!has_handler++) {
            usleep(300000);
            signal(atoi(variant), record_signal);
            MPI_Barrier(MPI_COMM_WORLD);
            fputs("handler is installed\n", stderr);
        }
        advance_model();
        wait_at_gate(1000 + steps_after_signal);
        int local_flag = has_signal;
        MPI_Allreduce(&local_flag, &is_signaled, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
        if (is_signaled && !steps_after_signal++) fputs("signal is received\n", stderr);
    }
    if (rank == 0) puts(steps_after_signal ? "restart written" : "no signal");
    MPI_Finalize();
    return respare_finalize();
}
