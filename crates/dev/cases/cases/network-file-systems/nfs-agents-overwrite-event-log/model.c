#define STEP_COUNT 10
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    return finalize_model();
}
