/* Prints floating-point sums, whose bits depend on the grouping of ranks into nodes. With the
 * argument `abort`, rank 1 calls MPI_Abort instead. */
#include <mpi.h>

#include "check.h"

int main(int argc, char **argv) {
    int rank, node_rank_count;
    uint64_t step = 0;
    MPI_Comm node;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &node_rank_count);
    double value = 1.0 / (rank + 3), sum;
    CHECK(respare_init() == 0);
    CHECK(respare_protect("value", &value, sizeof value) == 0 && respare_restore(&step) >= 0);
    for (; step < 100; step++) {
        CHECK(respare_checkpoint(step) == 0);
        if (argc > 1 && rank == 1) MPI_Abort(MPI_COMM_WORLD, 42);
        MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        value = 1.0 / (rank + 3) + 0.1 / sum;
        if (rank == 0) printf("%a\n", sum);
    }
    printf("rank %d is on a node of %d\n", rank, node_rank_count);
    MPI_Finalize();
    return respare_finalize();
}
