/* While the gate of step 1000 is closed, rank 0 has a logger from popen, and runs $MODEL_COMMAND in a loop without
 * an MPI call. Rank 1 waits. */
#include "unmodified.h"

int main(int argc, char **argv) {
    const char *command = getenv("MODEL_COMMAND");
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) advance_model();
    if (rank == 0) {
        FILE *logger = popen("cat > log", "w");
        REQUIRE(logger);
        while (access(get_gate_path(1000), F_OK) == 0) {
            REQUIRE(system(command) == 0);
            fputs("command ended\n", stderr);
        }
        REQUIRE(pclose(logger) == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return finalize_model();
}
