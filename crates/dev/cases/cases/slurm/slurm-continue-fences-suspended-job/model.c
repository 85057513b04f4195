/* Makes 100 steps, and then creates the file that its variant names. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) advance_model();
    REQUIRE(!close(creat(variant, 0666)));
    return MPI_Finalize();
}
