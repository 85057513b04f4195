/* Usage: model COMMAND_OF_RANK_0 COMMAND_OF_RANK_1. Each rank repeats its command without MPI calls. Rank 0 prints the
 * percentage of its time in calls of `pclose` that take over 100 ms, although the command has closed its stdout. */
#include "unmodified.h"

enum { PHASE_SECONDS = 40 };

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 50; step++) advance_model();
    double started_at = MPI_Wtime(), blocked_seconds = 0;
    while (MPI_Wtime() < started_at + PHASE_SECONDS) {
        FILE *output = popen(argv[1 + rank], "r");
        REQUIRE(output && fgetc(output) == EOF);
        double ended_at = MPI_Wtime();
        REQUIRE(pclose(output) == 0);
        double seconds = MPI_Wtime() - ended_at;
        if (seconds > 0.1) blocked_seconds += seconds;
    }
    if (rank == 0) printf("%.1f\n", 100 * blocked_seconds / (MPI_Wtime() - started_at));
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
