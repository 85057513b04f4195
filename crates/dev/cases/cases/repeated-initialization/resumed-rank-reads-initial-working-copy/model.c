/* Numbers the records of its history. After a restore it continues with the number of records in that file. */
#include "model.h"

static long count_records(const char *path) {
    FILE *file = fopen(path, "r");
    REQUIRE(file);
    long record_count = 0;
    for (int character; (character = getc(file)) != EOF;) record_count += character == '\n';
    fclose(file);
    return record_count;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    char path[64];
    snprintf(path, sizeof path, "history.%d", rank);
    /* Fails early if the history is not writable. */
    if (is_variant("probe")) REQUIRE(close(open(path, O_WRONLY | O_CREAT | O_APPEND, 0644)) == 0);
    long record_count = restore_model() ? count_records(path) : 0;
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        FILE *file = fopen(path, "a");
        REQUIRE(file);
        fprintf(file, "%ld %.17g\n", record_count++, value);
        REQUIRE(fclose(file) == 0);
    }
    return finalize_model();
}
