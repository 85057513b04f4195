/* Renames VARIANT.log to VARIANT.old for each variant, and changes the file before that, after it, or both. */
#include "unmodified.h"

static void write_line(const char *name, const char *extension, const char *mode, const char *line) {
    char path[64];
    sprintf(path, "%s.%s", name, extension);
    FILE *file = fopen(path, mode);
    REQUIRE(file && fputs(line, file) >= 0 && !fclose(file));
}

static void rename_log(const char *name) {
    char source[64], target[64];
    sprintf(source, "%s.log", name), sprintf(target, "%s.old", name);
    REQUIRE(!rename(source, target));
    write_line(name, "log", "w", "next\n");
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    for (int index = 1; index < argc; index++) {
        variant = argv[index];
        if (is_variant("before") || is_variant("both")) write_line(variant, "log", "a", "before\n");
        if (is_variant("twice")) write_line(variant, "log", "w", "first\n"), write_line(variant, "marker", "w", "");
        if (is_variant("truncated") || is_variant("twice")) write_line(variant, "log", "w", "new\n");
        if (is_variant("emptied")) write_line(variant, "log", "w", "");
        if (is_variant("recreated")) unlink("recreated.log"), write_line(variant, "log", "w", "new\n");
        if (is_variant("overwritten")) write_line(variant, "log", "r+", "HEAD");
        FILE *file = is_variant("held") ? fopen("held.log", "a") : NULL;
        if (file) REQUIRE(fputs("before\n", file) >= 0 && !fflush(file));
        rename_log(variant);
        if (is_variant("after") || is_variant("both")) write_line(variant, "old", "a", "after\n");
        if (is_variant("later")) write_line(variant, "old", "w", "new\n");
        if (file) REQUIRE(fputs("after\n", file) >= 0 && !fclose(file));
    }
    return MPI_Finalize();
}
