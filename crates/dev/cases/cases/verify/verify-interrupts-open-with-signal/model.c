/* A timer, as that of a profiler or a watchdog, has a handler without SA_RESTART. Linux never interrupts the open of a local file. */
#include <signal.h>
#include <sys/time.h>

#include "unmodified.h"

static void handle_timer(int signal_number) { (void)signal_number; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_timer}, NULL) == 0);
    for (int step = 0; step < 100; step++) {
        advance_model();
        REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL) == 0);
        for (int index = 0; index < 20; index++) {
            int descriptor = open("log", O_WRONLY | O_CREAT, 0666);
            REQUIRE(descriptor >= 0 && close(descriptor) == 0);
        }
        REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL) == 0);
    }
    return finalize_model();
}
