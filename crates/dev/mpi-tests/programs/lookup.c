/* Finds MPI_Init through the library's handle, as Julia and ctypes do. */
#include "common.h"
#include <dlfcn.h>

int main(void) {
    Dl_info library;
    CHECK(dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &library));
    int (*initialize)(int *, char ***) = dlsym(dlopen(library.dli_fname, RTLD_NOW), "MPI_Init");
    initialize(NULL, NULL);
    fputs("program started\n", stderr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FOR_EACH_STEP {
        int value = step * rank, sum;
        delay_rank();
        MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        RECORD(sum);
    }
    return MPI_Finalize();
}
