#include "unmodified.h"
#include <signal.h>

int main(int argc, char **argv) {
    signal(SIGUSR1, SIG_IGN);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 3; step++) advance_model();
    return finalize_model();
}
