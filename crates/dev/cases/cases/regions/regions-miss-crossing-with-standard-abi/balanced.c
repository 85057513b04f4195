/* No message crosses a checkpoint. The calls depend on the ABI's handles, wildcards and status layout. */
#include <assert.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, sum = 0;
    uint64_t step = 0;
    MPI_Group group;
    MPI_Comm communicator;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &communicator);
    assert(respare_init() == 0 && respare_protect("sum", &sum, sizeof sum) == 0 && respare_restore(&step) >= 0);
    for (; step < 100; step++) {
        int value = step, received[4];
        MPI_Request requests[4];
        MPI_Status statuses[4];
        assert(respare_checkpoint(step) >= 0);
        for (int index = 0; index < 4; index++)
            MPI_Irecv(&received[index], 1, MPI_INT, index ? MPI_ANY_SOURCE : MPI_PROC_NULL, MPI_ANY_TAG, communicator, &requests[index]);
        for (int tag = 0; tag < 5; tag++) MPI_Send(&value, 1, MPI_INT, tag ? 1 - rank : MPI_PROC_NULL, tag, communicator);
        MPI_Waitall(4, requests, step % 2 ? statuses : MPI_STATUSES_IGNORE);
        MPI_Recv(received, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, communicator, MPI_STATUS_IGNORE);
        sum += received[0] + received[3];
        usleep(40000);
    }
    if (rank == 1) printf("%d\n", sum);
    MPI_Finalize();
    return respare_finalize();
}
