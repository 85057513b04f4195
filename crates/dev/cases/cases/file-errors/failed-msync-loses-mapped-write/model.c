/* Writes `result` through a shared mapping. The variant `checked` fails if msync does, and `ignored` continues. */
#include "unmodified.h"
#include <sys/mman.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    int descriptor = open("result", O_RDWR);
    char *bytes = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    REQUIRE(bytes != MAP_FAILED);
    if (is_variant("unmapped")) {
        /* The write-back at munmap has no call that could return its error. */
        REQUIRE(!close(descriptor));
        memcpy(bytes, "new\n", 4);
        REQUIRE(!munmap(bytes, 4));
    } else {
        memcpy(bytes, "new\n", 4);
        REQUIRE(!msync(bytes, 4, MS_SYNC) || is_variant("ignored"));
        REQUIRE(!munmap(bytes, 4) && !close(descriptor));
    }
    return MPI_Finalize();
}
