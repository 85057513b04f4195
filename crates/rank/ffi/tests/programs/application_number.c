/* Prints the rank's MPI_APPNUM and argument, and a sum over all programs of the job. */
#include <mpi.h>

#include "check.h"

int main(int argc, char **argv) {
    int rank, *number, has_number, sum = 0;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    CHECK(respare_init() == 0 && respare_restore(&step) >= 0 && respare_checkpoint(step) == 0);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &number, &has_number);
    CHECK(has_number);
    MPI_Allreduce(number, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("%d %s %d %d\n", rank, argv[1], *number, sum);
    MPI_Finalize();
    return respare_finalize();
}
