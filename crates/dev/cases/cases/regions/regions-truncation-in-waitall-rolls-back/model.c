#include <respare.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    uint64_t step = 0;
    MPI_Request request;
    MPI_Status status;
    REQUIRE(respare_init() == 0 && respare_restore(&step) >= 0 && respare_checkpoint(step) >= 0);
    if (rank == 0) MPI_Isend(&step, 8, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
    else MPI_Irecv(&value, 4, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Waitall(1, &request, &status);
    MPI_Barrier(MPI_COMM_WORLD);
    return respare_finalize() || MPI_Finalize();
}
