/* model RELEASE_PATH: makes steps until RELEASE_PATH exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (; access(argv[1], F_OK); usleep(200000)) advance_model();
    return MPI_Finalize();
}
