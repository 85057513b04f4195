/* Writes one byte with MPI-IO, waits until the file argv[1] exists, and writes another. With
 * $CHANGES_LINK, it first changes the link in its path itself. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_File file;
    REQUIRE(!MPI_File_open(MPI_COMM_WORLD, "output/history", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    REQUIRE(!MPI_File_write(file, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    if (getenv("CHANGES_LINK")) REQUIRE(!unlink("output") && !symlink("second", "output"));
    REQUIRE(puts("await 1") >= 0 && !fflush(stdout));
    while (access(argv[1], F_OK)) advance_model();
    REQUIRE(!MPI_File_write(file, "2", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    REQUIRE(!MPI_File_close(&file));
    return MPI_Finalize();
}
