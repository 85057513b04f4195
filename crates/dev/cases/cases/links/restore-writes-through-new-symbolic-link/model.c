/* Creates the files in its arguments. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int index = 1; index < argc; index++) {
        FILE *file = fopen(argv[index], "w");
        REQUIRE(file && fputs("scratch\n", file) >= 0 && fclose(file) == 0);
    }
    for (int step = 0; step < 4; step++) advance_model();
    return finalize_model();
}
