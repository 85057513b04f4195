/* Each rank writes 1,000 files and prints one line for each, between two periods of computation without output. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 50; step++) advance_model();
    for (int index = 0; index < 1000; index++) {
        char path[64];
        sprintf(path, "field.%d.%d", rank, index);
        FILE *file = fopen(path, "w");
        REQUIRE(file && fprintf(file, "%d\n", index) && !fclose(file));
        printf("%s\n", path);
        fflush(stdout);
    }
    for (int step = 0; step < 4000; step++) advance_model();
    return MPI_Finalize();
}
