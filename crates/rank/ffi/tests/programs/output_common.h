/* The frame of the output test programs. Outside respare, the test sets RESPARE_RANK alone. */
#include "check.h"

#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEP_COUNT = 100 };
static int rank;

/* Returns the first step. */
static uint64_t start_rank(void) {
    uint64_t step = 0;
    rank = atoi(getenv("RESPARE_RANK"));
    CHECK(respare_init() >= 0 && respare_restore(&step) >= 0);
    return step;
}

/* Returns the formatted text, in one of several buffers that are used in turn. */
static const char *format(const char *pattern, ...) {
    static char buffers[8][256];
    static int index;
    va_list arguments;
    va_start(arguments, pattern);
    char *buffer = buffers[index++ % 8];
    vsnprintf(buffer, sizeof buffers[0], pattern, arguments);
    va_end(arguments);
    return buffer;
}

static void write_text(const char *path, const char *mode, const char *text) {
    FILE *file = fopen(path, mode);
    CHECK(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

static void write_at(const char *path, off_t offset, const char *text) {
    int file = open(path, O_WRONLY | O_CREAT, 0666);
    CHECK(file >= 0 && pwrite(file, text, strlen(text), offset) > 0 && close(file) == 0);
}

/* Returns the number at the start of the file, or -1 if there is no such file. */
static long read_number(const char *path) {
    long number = -1;
    FILE *file = fopen(path, "r");
    CHECK(!file || (fscanf(file, "%ld", &number) == 1 && fclose(file) == 0));
    return number;
}
