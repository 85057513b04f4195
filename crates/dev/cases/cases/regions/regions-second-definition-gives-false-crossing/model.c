/* Usage: model PLUGIN DLOPEN_FLAGS [SERIAL_LIBRARY DLOPEN_FLAGS] */
#include <assert.h>
#include <dlfcn.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, sum = 0;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(respare_init() == 0 && respare_protect("sum", &sum, sizeof sum) == 0 && respare_restore(&step) >= 0);
    if (argc > 3) assert(dlopen(argv[3], atoi(argv[4])));
    int (*exchange_value)(int, int) = dlsym(dlopen(argv[1], atoi(argv[2])), "exchange_value");
    for (; step < 20; step++) {
        assert(respare_checkpoint(step) >= 0);
        sum += exchange_value(step, 1 - rank);
        usleep(50000);
    }
    if (rank == 0) printf("%d\n", sum);
    MPI_Finalize();
    return respare_finalize();
}
