/* Maps the file "input", and prints its first 3 bytes once the file argv[2] exists. */
#include "unmodified.h"
#include <sys/mman.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char *bytes = mmap(NULL, 3, PROT_READ, MAP_SHARED, open("input", is_variant("read") ? O_RDONLY : O_RDWR), 0);
    REQUIRE(bytes != MAP_FAILED);
    fputs("mapped\n", stderr);
    while (access(argv[2], F_OK)) sleep_one_step();
    printf("%.3s\n", bytes);
    return MPI_Finalize();
}
