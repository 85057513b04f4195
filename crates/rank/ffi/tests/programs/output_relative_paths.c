/* Uses relative paths as an unmodified model does. Its initialization ignores a restore. */
#define _GNU_SOURCE
#include "output_common.h"

#include <dirent.h>
#include <errno.h>
#include <sys/mman.h>
#include <sys/stat.h>

static int count_entries(const char *path) {
    int entry_count = -2;
    DIR *directory = opendir(path);
    CHECK(directory);
    while (readdir(directory)) entry_count++;
    closedir(directory);
    return entry_count;
}

int main(void) {
    long step = start_rank();
    CHECK(read_number("inputs/shared") == 42 && read_number("../outside") == 7);
    CHECK(mkdir(format("rank-%d", rank), 0777) == 0 && chdir(format("rank-%d", rank)) == 0);
    FILE *log = fopen("log", "w"), *appended = fopen("appended", "a");
    int records = open("records", O_RDWR | O_CREAT | O_EXCL, 0666);
    int mapped = open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0666);
    CHECK(log && appended && records >= 0 && ftruncate(mapped, STEP_COUNT) == 0);
    char *bytes = mmap(NULL, STEP_COUNT, PROT_WRITE, MAP_SHARED, mapped, 0);
    CHECK(bytes != MAP_FAILED && close(mapped) == 0);
    fprintf(log, "%03d header\n", 0);
    fputs("opened\n", appended);
    write_text("counter", "w", "0");
    CHECK(mkdir("rotated", 0777) == 0);

    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        long end = ftell(log);
        CHECK(fseek(log, 0, SEEK_SET) == 0 && fprintf(log, "%03ld", step) == 3);
        CHECK(fseek(log, end, SEEK_SET) == 0 && fprintf(log, "step %ld\n", step) > 0);
        fprintf(appended, "step %ld\n", step);
        CHECK(write(records, &step, sizeof step) == sizeof step);
        CHECK(lseek(records, step % 7 ? 9000 : -8, SEEK_CUR) >= 0);
        bytes[step] = step;

        char temporary[] = "counter-XXXXXX";
        CHECK(read_number("counter") == step && close(mkstemp(temporary)) == 0);
        write_text(temporary, "w", format("%ld", step + 1));
        CHECK(rename(temporary, "counter") == 0);

        write_text(format("rotated/%ld", step), "wx", format("%ld", step));
        CHECK(step < 3 || remove(format("rotated/%ld", step - 3)) == 0);
        CHECK(count_entries("rotated") == (step < 3 ? step + 1 : 3));
        CHECK(rmdir("rotated") == -1 && errno == ENOTEMPTY);

        const char *input = format("../inputs/changed-%d", rank);
        CHECK(read_number(input) == step);
        write_at(input, 0, format("%ld", step + 1));
        input = format("../inputs/removed-%d", rank);
        CHECK(step != 1 || unlink(input) == 0);
        CHECK((access(input, F_OK) == 0) == (step < 1));

        if (step == 2) CHECK(system("mkdir -p old/deep && echo 5 > old/deep/file") == 0);
        if (step == 80) CHECK(system("cp -r old copy && mv old new && rm -r copy") == 0);
        CHECK(read_number("new/deep/file") == (step < 80 ? -1 : 5));
    }
    return respare_finalize();
}
