#include <assert.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <unistd.h>

int exchange_value(int value, int peer);

int run_model(void) {
    int rank, sum = 0;
    uint64_t step = 0;
    assert(respare_init() == 0);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(respare_protect("sum", &sum, sizeof sum) == 0 && respare_restore(&step) >= 0);
    for (; step < 20; step++) {
        assert(respare_checkpoint(step) >= 0);
        sum += exchange_value(step, 1 - rank);
        usleep(50000);
    }
    if (rank == 0) printf("%d\n", sum);
    MPI_Finalize();
    return respare_finalize();
}
