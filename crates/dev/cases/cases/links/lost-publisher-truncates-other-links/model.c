/* model a|w RELEASE_PATH: rank 0 appends 64 MiB to "restart" in step 40. Once RELEASE_PATH exists, it opens the file
 * in the given mode and writes a last line. */
#include "unmodified.h"

static void write_record(const char *mode, const char *record, size_t length) {
    FILE *file = fopen("restart", mode);
    REQUIRE(file && fwrite(record, length, 1, file) == 1 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static char record[64 << 20];
    for (int step = 0, is_released = 0; !is_released; step++) {
        advance_model();
        is_released = access(argv[2], F_OK) == 0;
        MPI_Bcast(&is_released, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0 && step == 40) write_record("a", record, sizeof record);
    }
    if (rank == 0) write_record(argv[1], "last\n", 5);
    return MPI_Finalize();
}
