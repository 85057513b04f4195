/* Runs argv[1] as a shell command before the restore, and argv[2] in step 10. Its stdout is registered, and a
   repeated initialization must reproduce it. */
#include "model.h"

static char first_text[4096], text[sizeof first_text];

int main(int argc, char **argv) {
    FILE *command = popen(argv[1], "r");
    REQUIRE(fread(text, 1, sizeof text - 1, command) < sizeof text - 1 && pclose(command) == 0);
    memcpy(first_text, text, sizeof text);
    initialize_model(argc, argv);
    REQUIRE(respare_protect("text", first_text, sizeof first_text) >= 0);
    for (restore_model(); step < 20; step++) {
        if (strcmp(text, first_text) != 0) {
            fprintf(stderr, "expected \"%s\", got \"%s\"\n", first_text, text);
            exit(1);
        }
        checkpoint_model();
        if (step == 10) REQUIRE(system(argv[2]) == 0);
    }
    MPI_Finalize();
    return respare_finalize() < 0;
}
