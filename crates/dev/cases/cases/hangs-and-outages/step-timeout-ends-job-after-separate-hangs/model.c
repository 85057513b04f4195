/* Usage: model DIRECTORY COUNT. Rank 1 omits a message at COUNT steps, each once per job. */
#include <respare.h>
#include <sys/stat.h>

#include "unmodified.h"

enum { HANG_PERIOD = 100 };

int main(int argc, char **argv) {
    char path[4096];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() == 0);
    for (int step = 1; step < 4 * HANG_PERIOD; step++) {
        int message = step, is_hang_step = step % HANG_PERIOD == 0 && step <= atoi(argv[2]) * HANG_PERIOD;
        REQUIRE(respare_checkpoint(step) == 0);
        snprintf(path, sizeof path, "%s/%d", argv[1], step);
        if (rank == 0) MPI_Recv(&message, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        else if (!is_hang_step || mkdir(path, 0777) != 0) MPI_Send(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        advance_model();
    }
    REQUIRE(respare_finalize() == 0);
    return finalize_model();
}
