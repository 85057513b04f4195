/* Runs until the file argv[1] exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int is_released = 0; !is_released; advance_model()) {
        is_released = access(argv[1], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
