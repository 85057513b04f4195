/* Runs argv[1] as a shell command in step 10, and argv[2] in step 16. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 20; step++) {
        checkpoint_model();
        if (step == 10) REQUIRE(system(argv[1]) == 0);
        if (step == 16 && argc > 2) REQUIRE(system(argv[2]) == 0);
    }
    MPI_Finalize();
    return respare_finalize() < 0;
}
