/* While the gate of step 1000 is closed, rank 0 runs commands without an MPI call between two. Rank 1 waits. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) advance_model();
    if (rank == 0) fputs("serial phase begins\n", stderr);
    while (rank == 0 && access(get_gate_path(1000), F_OK) == 0) REQUIRE(system("sleep 2") == 0);
    MPI_Barrier(MPI_COMM_WORLD);
    return finalize_model();
}
