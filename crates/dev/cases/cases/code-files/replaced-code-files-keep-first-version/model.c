/* Prints the constants of the program, its library, its plugin and its scripts after the last step. */
#include "model.h"

#include <dlfcn.h>

int get_forcing(void);

int main(int argc, char **argv) {
    void *plugin = dlopen(getenv("PLUGIN_PATH"), RTLD_NOW);
    REQUIRE(plugin != NULL);
    int (*get_plugin_forcing)(void) = dlsym(plugin, "get_forcing");
    initialize_model(argc, argv);
    if (rank == 0) fprintf(stderr, "initialized\n");
    while (access(getenv("START_PATH"), F_OK) != 0) usleep(1000);
    for (restore_model(); step < 200; step++) {
        checkpoint_model();
        advance_model();
    }
    if (rank == 0) printf("%d %d %d %s\n", FORCING, get_forcing(), get_plugin_forcing(), getenv("SCRIPT_FORCING"));
    MPI_Finalize();
    return respare_finalize() < 0;
}
