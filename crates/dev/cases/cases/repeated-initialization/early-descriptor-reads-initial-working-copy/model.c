/* Opens its history, restores, and counts the records through that descriptor to continue their numbers. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    char path[64];
    snprintf(path, sizeof path, "history.%d", rank);
    if (is_variant("control")) restore_model();
    FILE *file = fopen(path, "a+");
    REQUIRE(file);
    if (!is_variant("control")) restore_model();
    long record_count = 0;
    rewind(file);
    for (int character; (character = getc(file)) != EOF;) record_count += character == '\n';
    REQUIRE(fclose(file) == 0);
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        REQUIRE(file = fopen(path, "a"));
        fprintf(file, "%ld %.17g\n", record_count++, value);
        REQUIRE(fclose(file) == 0);
    }
    return finalize_model();
}
