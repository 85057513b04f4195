#include <assert.h>
#include <dlfcn.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(respare_init() == 0 && respare_restore(&step) == 0);
    for (; step < 5; step++) assert(respare_checkpoint(step) == 0 && MPI_Barrier(MPI_COMM_WORLD) == 0);
    if (rank == 0) puts("done");
    if (rank == 0 || getenv("CONTROL")) MPI_Finalize();
    else ((int (*)(void))dlsym(RTLD_DEFAULT, "MPI_Finalize"))();
    return respare_finalize();
}
