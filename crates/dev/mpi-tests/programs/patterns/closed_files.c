/* Files in $FILE_DIRECTORY that are closed at every cut. The test has created appended-N and
 * removed-N with one byte each. A pattern fails if it sees a change from a lost generation. */
#include "patterns.h"

static const char *get_path(void) {
    return format_text("%s/%s-%d", getenv("FILE_DIRECTORY"), current->name, STEP);
}

static void append_byte(const char *path, int flags, off_t expected_size) {
    int file = open_file(path, O_WRONLY | flags);
    CHECK(lseek(file, 0, SEEK_END) == expected_size);
    write_text(file, "1");
    close(file);
}

static void run_counter(void) {
    FOR_EACH_STEP append_byte(format_text("%s/counter", getenv("FILE_DIRECTORY")), O_CREAT, STEP);
}

static void run_appended(void) { FOR_EACH_STEP append_byte(get_path(), 0, 1); }
static void run_created(void) { FOR_EACH_STEP append_byte(get_path(), O_CREAT | O_EXCL, 0); }

static void run_removed(void) {
    FOR_EACH_STEP CHECK(!unlink(get_path()));
    for (STEP = 0; STEP < STEP_COUNT; STEP++) CHECK(access(get_path(), F_OK) != 0);
}

int main(int argc, char **argv) {
    /* Ranks 2 and 3 run on the node that the test kills. */
    ADD_PATTERN(counter), ADD_PATTERN(appended), ADD_PATTERN(removed), ADD_PATTERN(created);
    return run_patterns(argc, argv);
}
