/* model one|both RELEASE_PATH: rank 0 opens "restart", removes one or both of its links, and appends in each step, once
 * 64 MiB, until RELEASE_PATH exists. It prints the expected and the actual length. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static char record[64 << 20] = "record";
    int descriptor = rank == 0 ? open("restart", O_RDWR | O_APPEND) : -1;
    long expected_length = lseek(descriptor, 0, SEEK_END);
    if (rank == 0) REQUIRE(descriptor >= 0 && !unlink("restart") && (is_variant("one") || !unlink("latest")));
    for (int step = 0, is_released = 0; !is_released; step++) {
        advance_model();
        is_released = access(argv[2], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
        long record_length = step == 40 ? sizeof record : 100;
        if (rank == 0) REQUIRE(write(descriptor, record, record_length) == record_length);
        expected_length += record_length;
    }
    if (rank == 0) printf("%ld %ld\n", expected_length, lseek(descriptor, 0, SEEK_END));
    return MPI_Finalize();
}
