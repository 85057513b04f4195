#include "unmodified.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    void *plugin = dlopen(argv[2], RTLD_NOW | RTLD_GLOBAL);
    int total;
    REQUIRE(plugin);
    ((void (*)(int, int *))dlsym(is_variant("handle") ? plugin : RTLD_DEFAULT, "compute_sum"))(0, &total);
    if (rank == 0) printf("total=%d\n", total);
    return MPI_Finalize();
}
