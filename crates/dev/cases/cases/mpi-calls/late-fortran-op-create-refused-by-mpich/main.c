/* Loads the Fortran library argv[1] after MPI_Init, as Python does, or before it if argv[2] exists. */
#include <dlfcn.h>
#include <mpi.h>

int main(int argc, char **argv) {
    if (argc > 2) dlopen(argv[1], RTLD_NOW);
    MPI_Init(&argc, &argv);
    ((void (*)(void))dlsym(dlopen(argv[1], RTLD_NOW), "print_global_sum"))();
    return MPI_Finalize();
}
