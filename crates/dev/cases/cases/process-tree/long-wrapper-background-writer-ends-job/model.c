/* Runs steps for argv[1] seconds, on one rank. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (double deadline = MPI_Wtime() + atoi(argv[1]); MPI_Wtime() < deadline;) advance_model();
    return MPI_Finalize();
}
