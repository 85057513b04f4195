/* Each step opens argv[1] with MPI-IO and reads one value. Prints the bytes that the process has read in these steps. */
#include "unmodified.h"

static long count_read_bytes(void) {
    long byte_count;
    FILE *file = fopen("/proc/self/io", "r");
    REQUIRE(file && fscanf(file, "rchar: %ld", &byte_count) == 1 && fclose(file) == 0);
    return byte_count;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    long initial_bytes = count_read_bytes();
    for (int step = 0; step < 100; step++) {
        MPI_File file;
        REQUIRE(MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
        MPI_File_read_at(file, step * sizeof value, &value, 1, MPI_DOUBLE, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    printf("%ld\n", (count_read_bytes() - initial_bytes) >> 20);
    return MPI_Finalize();
}
