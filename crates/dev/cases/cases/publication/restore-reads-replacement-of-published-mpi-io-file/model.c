/* Writes `weights`. Reads one byte of it with MPI-IO once the file argv[2] exists, and two more once argv[1] does. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_File file;
    char text[4] = "";
    FILE *stream = fopen("weights", "w");
    REQUIRE(stream && fprintf(stream, "%-1000000s", "old") > 0 && !fclose(stream));
    REQUIRE(puts("written") >= 0 && !fflush(stdout));
    while (access(argv[2], F_OK)) advance_model();
    REQUIRE(!MPI_File_open(MPI_COMM_WORLD, "weights", MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    REQUIRE(!MPI_File_read(file, text, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    REQUIRE(puts("await 1") >= 0 && !fflush(stdout));
    while (access(argv[1], F_OK)) advance_model();
    REQUIRE(!MPI_File_read(file, text + 1, 2, MPI_CHAR, MPI_STATUS_IGNORE));
    printf("read=%s\n", text);
    REQUIRE(!MPI_File_close(&file));
    return MPI_Finalize();
}
