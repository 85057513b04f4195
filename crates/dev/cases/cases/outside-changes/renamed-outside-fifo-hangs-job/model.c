/* Rank 0 renames the directory ../scratch in step 50. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 200; step++) {
        advance_model();
        if (rank == 0 && step == 50 && rename("../scratch", "../scratch.old")) perror("rename");
    }
    return finalize_model();
}
