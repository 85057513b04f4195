/* The initialization reads a parameter from /dev/stdin. The variant "open" does not close that stream, as Fortran programs
 * often do not, "closed" does, and with "child" a command reads it. */
#include "model.h"

int main(int argc, char **argv) {
    char line[16];
    initialize_model(argc, argv);
    FILE *file = is_variant("child") ? popen("cat /dev/stdin", "r") : fopen("/dev/stdin", "r");
    REQUIRE(file && fgets(line, sizeof line, file));
    if (is_variant("child")) REQUIRE(!pclose(file));
    if (is_variant("closed")) REQUIRE(!fclose(file));
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        advance_model();
    }
    fputs(line, stdout);
    MPI_Finalize();
    return respare_finalize() < 0;
}
