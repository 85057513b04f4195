#include "unmodified.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    void *plugin = dlopen(argv[1], RTLD_NOW);
    REQUIRE(plugin);
    if (rank == 0) printf("total=%d\n", *(int *)dlsym(plugin, "total"));
    return MPI_Finalize();
}
