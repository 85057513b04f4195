/* Maps the first quarter of a sparse temporary file, and the rest after the last step. */
#include <sys/mman.h>

#include "unmodified.h"

enum { FILE_BYTES = 4 << 20, MAPPED_BYTES = FILE_BYTES / 4 };

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = tmpfile();
    REQUIRE(file && ftruncate(fileno(file), FILE_BYTES) == 0 && pwrite(fileno(file), "\3", 1, FILE_BYTES / 2) == 1);
    char *bytes = mmap(NULL, MAPPED_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, fileno(file), 0);
    REQUIRE(bytes != MAP_FAILED && fclose(file) == 0);
    bytes[0] = 1;
    bytes[MAPPED_BYTES - 1] = 2;
    for (int step = 0; step < 60; step++) advance_model();
    bytes = mremap(bytes, MAPPED_BYTES, FILE_BYTES, MREMAP_MAYMOVE);
    REQUIRE(bytes != MAP_FAILED);
    if (rank == 0) printf("bytes %d %d %d %d\n", bytes[0], bytes[MAPPED_BYTES - 1], bytes[FILE_BYTES / 2], bytes[FILE_BYTES - 1]);
    return MPI_Finalize();
}
