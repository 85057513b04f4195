#include <sys/mman.h>

#include "model.h"

static char read_first_byte(void) {
    char byte;
    int descriptor = open("log", O_RDONLY);
    REQUIRE(read(descriptor, &byte, 1) == 1 && close(descriptor) == 0);
    return byte;
}

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH];
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_output_path("log", RESPARE_OUTPUT_APPEND, path, sizeof path) == 0);
    int descriptor = open(path, O_RDWR | O_CREAT, 0644);
    REQUIRE(ftruncate(descriptor, 1) == 0);
    char *mapping = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    REQUIRE(mapping != MAP_FAILED);
    for (char byte = 'a'; byte <= 'b'; byte++) {
        if (is_variant("mapping")) *mapping = byte;
        else REQUIRE(pwrite(descriptor, &byte, 1, 0) == 1);
        printf("%c ", read_first_byte());
    }
    REQUIRE(munmap(mapping, 1) == 0 && close(descriptor) == 0);
    MPI_Finalize();
    return respare_finalize() < 0;
}
