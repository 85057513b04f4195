/* model read|none: rank 0 maps the file "input", and prints 3 mapped bytes after step 1. Then rank 1 reads that file. */
#include "unmodified.h"
#include <sys/mman.h>

int main(int argc, char **argv) {
    char *bytes = NULL, byte;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) {
        bytes = mmap(NULL, 3, PROT_READ, MAP_SHARED, open("input", O_RDWR), 0);
        REQUIRE(bytes != MAP_FAILED);
        fputs("mapped\n", stderr);
    }
    advance_model();
    advance_model();
    if (rank == 0) printf("%.3s\n", bytes);
    MPI_Barrier(MPI_COMM_WORLD);
    REQUIRE(rank == 0 || !is_variant("read") || read(open("input", O_RDONLY), &byte, 1) == 1);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
