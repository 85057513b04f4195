/* Loads the plugin argv[1] in step 1, or with CONTROL=1 before MPI_Init, and adds its result in each later step. */
#include <dlfcn.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    void *plugin = getenv("CONTROL") ? dlopen(argv[1], RTLD_NOW) : NULL;
    int sum = 0;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 30; step++) {
        advance_model();
        if (step == 0) continue;
        if (step == 1) {
            REQUIRE(plugin = dlopen(argv[1], RTLD_NOW));
            fputs("the plugin is loaded\n", stderr);
        }
        sum += ((int (*)(void))dlsym(plugin, "get_forcing"))();
    }
    printf("sum=%d\n", sum);
    return MPI_Finalize();
}
