/* model VARIANT RELEASE_PATH: rank 0 appends to the hard links "restart" and "latest", once 64 MiB, until RELEASE_PATH
 * exists. It prints the expected length. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static char record[64 << 20] = "record";
    long expected_length = strlen("old\n");
    for (int step = 0, is_released = 0; !is_released; step++) {
        advance_model();
        is_released = access(argv[2], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank != 0) continue;
        long record_length = step == 40 ? sizeof record : 100;
        FILE *file = fopen(step > 45 && step % 2 ? "latest" : "restart", "a");
        REQUIRE(file && fwrite(record, record_length, 1, file) == 1 && !fclose(file));
        expected_length += record_length;
    }
    if (rank == 0) printf("%ld\n", expected_length);
    return MPI_Finalize();
}
