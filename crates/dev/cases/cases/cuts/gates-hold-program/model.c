/* Like argument_appender.c, but with checkpoint calls. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < strtoul(argv[1], NULL, 10); step++) {
        checkpoint_model();
        advance_model();
        FILE *file = fopen(argv[2], "a");
        REQUIRE(file && fprintf(file, "%lu\n", step) > 0 && fclose(file) == 0);
    }
    return finalize_model();
}
