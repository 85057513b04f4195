/* The ranks take turns in extending table.bin. No write overlaps the file's previous length.
 * argv[1] is "posix" or "mpi-io". */
#define STEP_COUNT 16
#include "unmodified.h"

enum { RECORD_BYTES = 100, WAIT_STEP_COUNT = 12 };

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_File file = MPI_FILE_NULL;
    int descriptor = -1;
    if (is_variant("posix")) REQUIRE((descriptor = open("table.bin", O_WRONLY | O_CREAT, 0644)) >= 0);
    else REQUIRE(!MPI_File_open(MPI_COMM_WORLD, "table.bin", MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file));
    MPI_Barrier(MPI_COMM_WORLD);
    for (int step = 0; step < STEP_COUNT; step++) {
        char record[RECORD_BYTES];
        memset(record, 'A' + rank, RECORD_BYTES);
        for (int writer = 0; writer < rank_count; writer++) {
            off_t offset = 7 + (step * rank_count + rank) * RECORD_BYTES;
            if (writer == rank && descriptor >= 0) REQUIRE(pwrite(descriptor, record, RECORD_BYTES, offset) == RECORD_BYTES);
            if (writer == rank && descriptor < 0) REQUIRE(!MPI_File_write_at(file, offset, record, RECORD_BYTES, MPI_BYTE, MPI_STATUS_IGNORE));
            MPI_Barrier(MPI_COMM_WORLD);
        }
        for (int index = 0; index < WAIT_STEP_COUNT; index++) advance_model();
    }
    REQUIRE(descriptor >= 0 ? !close(descriptor) : !MPI_File_close(&file));
    return finalize_model();
}
