/* Prints the argument of each rank. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    printf("rank=%d variant=%s\n", rank, variant);
    return MPI_Finalize();
}
