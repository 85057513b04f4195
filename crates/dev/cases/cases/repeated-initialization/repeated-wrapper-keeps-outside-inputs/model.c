/* Prints the first byte of stdin and of the file argv[1], which it reads after respare_restore. */
#include "model.h"

int main(int argc, char **argv) {
    int stdin_byte = getchar();
    REQUIRE(freopen("/dev/null", "r", stdin));
    initialize_model(argc, argv);
    restore_model();
    FILE *file = fopen(argv[1], "r");
    REQUIRE(file);
    int file_byte = getc(file);
    fclose(file);
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
    }
    printf("%c %c\n", stdin_byte, file_byte);
    MPI_Finalize();
    return respare_finalize() < 0;
}
