/* Repeats reductions of the same values on new communicators, with ranks arriving in a changing
 * order. It prints a digest of each last result, and if argv[1] is "image" also of the earlier ones.
 * If it is "regions", the program fails if a result depends on the call's index. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>

#include "check.h"

enum { MAX_COUNT = 40000, CALL_COUNT = 24, OPERATION_COUNT = 5 };
static double input[MAX_COUNT], output[MAX_COUNT];

static uint64_t compute_digest(int operation, int count, MPI_Comm communicator, int rank_count) {
    MPI_Request request = MPI_REQUEST_NULL;
    memset(output, 0, count * sizeof *output);
    if (operation == 0) MPI_Allreduce(input, output, count, MPI_DOUBLE, MPI_SUM, communicator);
    if (operation == 1) MPI_Reduce(input, output, count, MPI_DOUBLE, MPI_SUM, 0, communicator);
    if (operation == 2) MPI_Scan(input, output, count, MPI_DOUBLE, MPI_SUM, communicator);
    if (operation == 3)
        MPI_Reduce_scatter_block(input, output, count / rank_count, MPI_DOUBLE, MPI_SUM, communicator);
    if (operation == 4)
        MPI_Iallreduce(input, output, count, MPI_DOUBLE, MPI_SUM, communicator, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    uint64_t digest = 0, bits;
    for (int index = 0; index < count; index++) {
        memcpy(&bits, &output[index], sizeof bits);
        digest = digest * 1099511628211u + bits;
    }
    return digest;
}

int main(int argc, char **argv) {
    int rank, rank_count, counts[] = {16, 2000, MAX_COUNT};
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    CHECK(respare_init() == 0 && respare_restore(&step) >= 0 && respare_checkpoint(step) == 0);
    for (int index = 0; index < MAX_COUNT; index++) input[index] = 1.0 / (7 * rank + index + 3);
    for (int operation = 0; operation < OPERATION_COUNT; operation++) {
        for (int index = 0; index < 3; index++) {
            MPI_Comm communicator;
            uint64_t digests[CALL_COUNT];
            MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
            for (int call = 0; call < CALL_COUNT; call++) {
                if (call % rank_count == rank) usleep(200);
                digests[call] = compute_digest(operation, counts[index], communicator, rank_count);
                CHECK(strcmp(argv[1], "regions") || digests[call] == digests[0]);
                if (rank == 0 && !strcmp(argv[1], "image")) printf("%lx ", digests[call]);
            }
            if (rank == 0) printf("%d %d %lx\n", operation, counts[index], digests[CALL_COUNT - 1]);
        }
    }
    MPI_Finalize();
    return respare_finalize();
}
