/* Every rank writes the temporary files that its wrapper script names in variables. */
#include "patterns.h"

static void write_file(const char *path, int flags) {
    int file = open_file(path, O_WRONLY | O_CREAT | flags);
    write_text(file, create_line());
    close(file);
}

static void run_script_names(void) {
    FOR_EACH_STEP {
        write_file(getenv("APPENDED_FILE"), O_APPEND);
        write_file(format_text("%s.txt", getenv("OUTPUT_PREFIX")), O_APPEND);
        write_file(get_temporary_path(""), O_EXCL);
        CHECK(!rename(get_temporary_path(""), getenv("REPLACED_FILE")));
        write_text(STDOUT_FILENO, create_line());
    }
}

int main(int argc, char **argv) {
    for (int index = 0; index < 4; index++) add_pattern(format_text("names-%d", index), run_script_names, 0, 0, 0);
    return run_patterns(argc, argv);
}
