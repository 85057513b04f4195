/* Rank 0 creates the file "result", and runs the command argv[1]. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) REQUIRE(close(creat("result", 0644)) == 0 && system(argv[1]) == 0);
    return MPI_Finalize();
}
