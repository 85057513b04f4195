/* Makes its first checkpoint call only in a restored process. The flag must change in that call. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (int generation = 0; generation == 0; advance_model()) {
        REQUIRE(!respare_is_stop_requested());
        generation = atoi(getenv("RESPARE_GENERATION"));
        MPI_Allreduce(MPI_IN_PLACE, &generation, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
    checkpoint_model();
    int stop_count = respare_is_stop_requested();
    MPI_Allreduce(MPI_IN_PLACE, &stop_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("ranks that stopped in the first call: %d\n", stop_count);
    MPI_Finalize();
    return respare_finalize() < 0;
}
