/* Reads files that exist before the job and that the job changes in different ways. */
#include "model.h"

static FILE *open_file(const char *path, const char *mode) {
    FILE *file = fopen(path, mode);
    REQUIRE(file);
    return file;
}

static long read_last_number(const char *path, const char *mode) {
    FILE *file = open_file(path, mode);
    long number = -1;
    while (fscanf(file, "%ld", &number) == 1) {}
    fclose(file);
    return number;
}

static void write_number(const char *path, const char *mode, long number) {
    FILE *file = open_file(path, mode);
    REQUIRE(fprintf(file, "%ld\n", number) > 0 && fclose(file) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    /* After the restore, these two could be counters; see regions-counter-file-gets-first-version. */
    long inputs[3] = {read_last_number("updated", "r+"), read_last_number("renamed", "r")};
    restore_model();
    REQUIRE(read_last_number("process_id", "r") == getppid());
    inputs[2] = read_last_number("removed", "r");
    /* Only a resumed rank makes this read. */
    if (step > 10) REQUIRE(read_last_number("history", "r") == 6);
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        if (step != 10) continue;
        write_number("history", "a", 6);
        write_number("updated", "r+", 1000);
        write_number("next", "w", 1000);
        REQUIRE(rename("next", "renamed") == 0 && unlink("removed") == 0);
    }
    printf("inputs=%ld,%ld,%ld\n", inputs[0], inputs[1], inputs[2]);
    return finalize_model();
}
