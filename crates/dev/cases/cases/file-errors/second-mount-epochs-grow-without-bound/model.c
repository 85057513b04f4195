/* Appends to a log and replaces a status file in each step, until $STOP_FILE exists. It syncs nothing. */
#include "unmodified.h"

static void write_step(const char *path, const char *mode, int step) {
    FILE *file = fopen(path, mode);
    REQUIRE(file);
    fprintf(file, "%d\n", step);
    REQUIRE(fclose(file) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char log_path[64], temporary_path[64], status_path[64];
    snprintf(log_path, sizeof log_path, "results/log.%d", rank);
    snprintf(temporary_path, sizeof temporary_path, "results/temporary.%d", rank);
    snprintf(status_path, sizeof status_path, "results/status.%d", rank);
    for (int step = 0, is_finished = 0; !is_finished; step++) {
        write_step(log_path, "a", step);
        write_step(temporary_path, "w", step);
        REQUIRE(rename(temporary_path, status_path) == 0);
        usleep(4000);
        is_finished = access(getenv("STOP_FILE"), F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_finished, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
