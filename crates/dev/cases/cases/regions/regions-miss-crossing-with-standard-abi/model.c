/* Rank 0 sends before its checkpoint call, and rank 1 receives after its own. */
#include <assert.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    const int step_count = 100;
    int rank, sum = 0, value = 0;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(respare_init() == 0 && respare_protect("sum", &sum, sizeof sum) == 0 && respare_restore(&step) >= 0);
    for (; step <= step_count; step++) {
        assert(respare_checkpoint(step) >= 0);
        if (rank == 0 && step < step_count) MPI_Send(&(int){step + 1}, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        if (rank == 1 && step > 0 && value < step_count) {
            MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            sum += value;
        }
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(40000);
    }
    if (rank == 1) printf("%d\n", sum);
    MPI_Finalize();
    return respare_finalize();
}
