#define STEP_COUNT 5000
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) printf("%200000d\n", 0), fflush(stdout);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    return finalize_model();
}
