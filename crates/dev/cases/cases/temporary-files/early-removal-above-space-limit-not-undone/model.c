#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    fputs("initialized\n", stderr);
    for (; step < 2; step++) checkpoint_model();
    MPI_Finalize();
    return respare_finalize() < 0;
}
