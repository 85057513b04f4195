/* Loads, calls and unloads the plugin argv[1] twice. */
#include <dlfcn.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int index = 0; index < 2; index++) {
        void *plugin = dlopen(argv[1], RTLD_NOW);
        REQUIRE(plugin);
        ((void (*)(double *))dlsym(plugin, "add_tag_limit"))(&value);
        REQUIRE(dlclose(plugin) == 0);
    }
    return finalize_model();
}
