#include <assert.h>
#include <dlfcn.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>

static int synchronize_ranks(MPI_Comm communicator, int keyval, void *value, void *state) { return MPI_Barrier(communicator); }

int main(int argc, char **argv) {
    int rank, keyval;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, synchronize_ranks, &keyval, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, keyval, NULL);
    assert(respare_init() == 0 && respare_restore(&step) >= 0);
    for (; step < 5; step++) assert(respare_checkpoint(step) >= 0 && MPI_Barrier(MPI_COMM_WORLD) == 0);
    if (rank == 0 || getenv("CONTROL")) MPI_Finalize();
    else ((int (*)(void))dlsym(RTLD_DEFAULT, "MPI_Finalize"))();
    if (rank == 0) puts("done");
    return respare_finalize();
}
