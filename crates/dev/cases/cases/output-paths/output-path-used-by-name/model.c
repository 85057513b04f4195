/* Uses output files by their names while their paths from respare_get_output_path are still valid. */
#include "model.h"

#define EARLY_ITERATION_COUNT 1200

static void write_step(const char *path, const char *mode, const char *label) {
    FILE *file = fopen(path, mode);
    REQUIRE(file && fprintf(file, "%s %lu %.17g\n", label, step, value) > 0 && fclose(file) == 0);
}

static void print_length(const char *name) {
    struct stat status;
    REQUIRE(stat(name, &status) == 0);
    printf("%s has %ld bytes\n", name, status.st_size);
}

/* The reference run writes the names themselves. */
static void get_path(const char *name, int mode, char *path) {
    strcpy(path, name);
    if (getenv("RESPARE_RANK")) REQUIRE(respare_get_output_path(name, mode, path, RESPARE_MAX_PATH) == 0);
}

static void write_interleaved_files(void) {
    char first[RESPARE_MAX_PATH], second[RESPARE_MAX_PATH];
    get_path("log", RESPARE_OUTPUT_APPEND, first);
    write_step(first, "a", "first");
    print_length("log");
    write_step(first, "a", "second");
    get_path("log", RESPARE_OUTPUT_APPEND, second);
    write_step(second, "a", "third");
    print_length("log");
    write_step("log", "a", "by name");
    for (int index = 0; index < 2; index++) {
        get_path("partial", RESPARE_OUTPUT_CREATE, first);
        write_step(first, "w", index ? "ice" : "ocean");
        print_length("partial");
        write_step(first, "a", "end");
        REQUIRE(rename("partial", index ? "ice" : "ocean") == 0);
    }
}

/* Cuts in MPI calls begin 10 s after MPI_Init. */
static void reopen_early_paths(void) {
    char created[RESPARE_MAX_PATH], appended[RESPARE_MAX_PATH], unused[RESPARE_MAX_PATH];
    if (rank == 0) {
        get_path("created", RESPARE_OUTPUT_CREATE, created);
        get_path("appended", RESPARE_OUTPUT_APPEND, appended);
        get_path("unused", RESPARE_OUTPUT_CREATE, unused);
    }
    for (int iteration = 0; iteration < EARLY_ITERATION_COUNT; iteration++) {
        advance_model();
        if (rank == 0) write_step(created, "a", "created"), write_step(appended, "a", "appended");
    }
    if (rank == 0) write_step(unused, "wx", "unused");
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    if (is_variant("early")) reopen_early_paths();
    for (restore_model(); step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        if (rank == 0 && is_variant("interleaved")) write_interleaved_files();
    }
    return finalize_model();
}
