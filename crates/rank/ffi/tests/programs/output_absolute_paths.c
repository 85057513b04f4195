/* Reaches its files by absolute paths. $LAUNCH_LINK is a symbolic link to the launch directory, and
 * $OUTPUT_DIRECTORY is where the files are published. */
#define _GNU_SOURCE
#include "output_common.h"

#include <glob.h>
#include <sys/stat.h>

int main(void) {
    long step = start_rank();
    char *launch = getcwd(NULL, 0), *link = getenv("LAUNCH_LINK"), *output = getenv("OUTPUT_DIRECTORY");
    CHECK(read_number(format("%s/input", launch)) == 42);
    CHECK(mkdir(format("%s/rank-%d", launch, rank), 0777) == 0);
    CHECK(chdir(format("%s/rank-%d", link, rank)) == 0);
    char *current = getcwd(NULL, 0);
    CHECK(strcmp(current, format("%s/rank-%d", launch, rank)) == 0);
    FILE *held = fopen(format("%s/held", current), "w");
    char *resolved = realpath("held", NULL);
    CHECK(held && resolved && strcmp(resolved, format("%s/held", current)) == 0);
    int parent = open(format("%s/..", launch), O_RDONLY);
    write_text("counter", "w", "0");

    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        const char *line = format("%ld\n", step);
        fputs(line, held);
        write_text(format("%s/by-getcwd", current), "a", line);
        write_text(format("%s/by-link-%d", link, rank), "a", line);
        write_text(format("%s/by-output-%d", output, rank), "a", line);
        write_text(format("../../%s/by-parent-%d", basename(launch), rank), "a", line);
        const char *name = format("%s/by-descriptor-%d", basename(launch), rank);
        int file = openat(parent, name, O_WRONLY | O_CREAT | O_APPEND, 0666);
        CHECK(file >= 0 && write(file, line, strlen(line)) > 0 && close(file) == 0);

        CHECK(read_number(format("%s/rank-%d/counter", link, rank)) == step);
        CHECK(read_number(format("%s/rank-%d/counter", output, rank)) == step);
        write_text(format("%s/counter.new", current), "w", format("%ld", step + 1));
        CHECK(rename(format("%s/counter.new", current), format("%s/counter", current)) == 0);

        glob_t matches;
        CHECK(glob("*", 0, NULL, &matches) == 0 && matches.gl_pathc == 3);
        globfree(&matches);

        char scratch[] = "/tmp/respare-scratch-XXXXXX";
        CHECK(close(mkstemp(scratch)) == 0);
        write_text(scratch, "a", "7");
        write_text(scratch, "a", "7");
        CHECK(read_number(scratch) == 77 && unlink(scratch) == 0);
        write_text("/dev/null", "a", "7");
    }
    return respare_finalize();
}
