/* Creates argv[1] files, and ends. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int index = 0; index < atoi(argv[1]); index++) {
        char name[32];
        snprintf(name, sizeof name, "field-%d", index);
        REQUIRE(close(creat(name, 0666)) == 0);
    }
    return finalize_model();
}
