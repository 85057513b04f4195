#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 20; step++) checkpoint_model(), advance_model();
    fputs("entering MPI_Finalize\n", stderr);
    return MPI_Finalize() || respare_finalize();
}
