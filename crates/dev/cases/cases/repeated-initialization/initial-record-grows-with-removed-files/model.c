/* Writes 200 restart files outside the launch directory and keeps the last, then runs until the file "stop" exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 200; step++) {
        char path[64];
        snprintf(path, sizeof path, "%s/restart.%d.%d", variant, rank, step);
        REQUIRE(close(creat(path, 0644)) == 0);
        snprintf(path, sizeof path, "%s/restart.%d.%d", variant, rank, step - 1);
        unlink(path);
        advance_model();
    }
    REQUIRE(close(creat("ready", 0644)) == 0);
    for (int is_stopped = 0; !is_stopped; advance_model()) {
        is_stopped = access("stop", F_OK) == 0;
        MPI_Bcast(&is_stopped, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
