#include "model.h"

#include <dlfcn.h>

int main(int argc, char **argv) {
    void *plugin = dlopen(argv[1], RTLD_NOW);
    if (!plugin) return fprintf(stderr, "%s\n", dlerror()), 1;
    int forcing = ((int (*)(void))dlsym(plugin, "get_forcing"))();
    initialize_model(argc, argv);
    for (restore_model(); step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
    }
    if (rank == 0) printf("forcing=%d\n", forcing);
    MPI_Finalize();
    return respare_finalize() < 0;
}
