#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 10; step++) checkpoint_model(), advance_model();
    printf("%d\n", atoi(argv[1]) == getppid());
    MPI_Finalize();
    return respare_finalize() < 0;
}
