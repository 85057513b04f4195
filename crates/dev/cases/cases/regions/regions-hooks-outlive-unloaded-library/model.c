/* Usage: model LIBRESPARE */
#include <dlfcn.h>
#include <mpi.h>
#include <respare.h>
#include <stdlib.h>

#define CALL_LIBRARY(name, ...) ((__typeof__(&name))dlsym(library, #name))(__VA_ARGS__)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    void *library = dlopen(argv[1], RTLD_NOW);
    if (!library || (!getenv("CONTROL") && dlclose(library))) return 1;
    MPI_Barrier(MPI_COMM_WORLD);
    library = dlopen(argv[1], RTLD_NOW);
    return CALL_LIBRARY(respare_init) || CALL_LIBRARY(respare_checkpoint, 0) || MPI_Finalize() ||
           CALL_LIBRARY(respare_finalize);
}
