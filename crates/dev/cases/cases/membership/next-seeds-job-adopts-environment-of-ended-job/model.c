/* Prints $STAGE once the file argv[1] exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    while (access(argv[1], F_OK)) advance_model();
    printf("stage %s\n", getenv("STAGE"));
    return MPI_Finalize();
}
