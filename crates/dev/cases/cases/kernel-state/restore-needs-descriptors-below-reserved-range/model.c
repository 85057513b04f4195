#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int files[100];
    for (int index = 0; index < 100; index++) REQUIRE((files[index] = open("/dev/zero", O_RDONLY)) >= 0);
    for (int step = 0; step < 50; step++) advance_model();
    for (int index = 0; index < 100; index++) REQUIRE(read(files[index], &(char){1}, 1) == 1);
    return finalize_model();
}
