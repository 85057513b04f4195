/* Usage: model PLUGIN DLOPEN_FLAGS. With -DUSES_MPI the executable initializes MPI. */
#include <assert.h>
#include <dlfcn.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>
#ifdef USES_MPI
#include <mpi.h>
#endif

int main(int argc, char **argv) {
    uint64_t step = 0;
#ifdef USES_MPI
    MPI_Init(&argc, &argv);
#endif
    assert(respare_init() == 0 && respare_restore(&step) == 0);
    void *plugin = dlopen(argv[1], atoi(argv[2]));
    assert(plugin);
    printf("%d\n", ((int (*)(void))dlsym(plugin, "compute_sum"))());
#ifdef USES_MPI
    MPI_Finalize();
#endif
    return respare_finalize();
}
