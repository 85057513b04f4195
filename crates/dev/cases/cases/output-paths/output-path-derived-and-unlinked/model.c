#include "model.h"

#include <dirent.h>
#include <libgen.h>

static char path[RESPARE_MAX_PATH];

static void get_path(const char *name, int mode) { REQUIRE(respare_get_output_path(name, mode, path, sizeof path) == 0); }

static void write_step(const char *file_path, const char *mode) {
    FILE *file = fopen(file_path, mode);
    REQUIRE(file && fprintf(file, "%lu %.17g\n", step, value) > 0 && fclose(file) == 0);
}

static void print_length(const char *file_path) {
    struct stat status;
    printf("%ld\n", stat(file_path, &status) == 0 ? status.st_size : -1);
}

/* Formats the directory and the file name of `path`. */
static const char *derive_path(const char *format) {
    static char result[2 * RESPARE_MAX_PATH];
    snprintf(result, sizeof result, format, dirname(strdupa(path)), basename(strdupa(path)));
    return result;
}

static void write_siblings(void) {
    get_path("data/shared.dat", RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED);
    write_step(rank == 0 ? path : derive_path("%s/%s.idx"), "w");
    if (rank != 0) return;
    get_path("data/field.dat", RESPARE_OUTPUT_CREATE);
    write_step(derive_path("%s/index.txt"), "a");
    write_step("data/index.txt", "a");
    mkdir(derive_path("%s/%s.parts"), 0755);
    write_step(derive_path("%s/%s.parts/0"), "a");
    write_step(path, "w");
    REQUIRE(rename(path, derive_path("%s/%s.old")) == 0);
    write_step(derive_path("%s/.%s.tmp"), "wx");
    REQUIRE(rename(derive_path("%s/.%s.tmp"), path) == 0);
    write_step(path, "a");
    print_length(path);
    get_path("data/log", RESPARE_OUTPUT_APPEND);
    write_step(derive_path("%s/record.tmp"), "wx");
    REQUIRE(rename(derive_path("%s/record.tmp"), path) == 0);
}

static void list_directory(void) { closedir(opendir(".")); }

/* Outside respare, the request for a CREATE already removes the name, so the reference makes none. */
static void discard_request(const char *name, int mode) {
    if (!getenv("RESPARE_RANK")) return;
    get_path(name, mode);
    write_step(path, "w");
    list_directory();
    REQUIRE(unlink(path) == 0);
}

static void unlink_paths(void) {
    char name[32], first_path[RESPARE_MAX_PATH];
    for (int mode = RESPARE_OUTPUT_CREATE; mode <= RESPARE_OUTPUT_APPEND; mode++) {
        snprintf(name, sizeof name, "existing.%d", mode);
        if (step % 70 == 3) get_path(name, mode), write_step(path, "w");
        else discard_request(name, mode);
        if (step % 2 == 0) print_length(name);
    }
    snprintf(name, sizeof name, "private.%lu", step / 40);
    get_path(name, RESPARE_OUTPUT_APPEND);
    write_step(path, "w");
    list_directory();
    /* Outside respare, an APPEND passes on only its bytes. */
    if (!getenv("RESPARE_RANK")) close(open(name, O_WRONLY | O_CREAT, 0600));
    REQUIRE(chmod(path, 0600) == 0);
    get_path("pair", RESPARE_OUTPUT_APPEND);
    write_step(strcpy(first_path, path), "w");
    get_path("pair", RESPARE_OUTPUT_APPEND);
    write_step(path, "w");
    list_directory();
    REQUIRE(unlink(first_path) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 90; step++) {
        checkpoint_model();
        advance_model();
        if (is_variant("siblings")) write_siblings();
        else if (rank == 0) unlink_paths();
    }
    return finalize_model();
}
