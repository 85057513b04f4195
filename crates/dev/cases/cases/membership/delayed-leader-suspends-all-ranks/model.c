/* Runs steps until the file argv[1] exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int is_finished = 0; !is_finished; sleep_one_step()) {
        is_finished = access(argv[1], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_finished, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        fprintf(stderr, "step\n");
    }
    return MPI_Finalize();
}
