#include "unmodified.h"

int main(int argc, char **argv) {
    char name[32];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    sprintf(name, "started.%d", rank);
    REQUIRE(!close(creat(name, 0666)));
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    return finalize_model();
}
