/* Appends to argv[2] at the start, and twice in each step until argv[3] exists. If argv[1] is `truncate`, each step first empties
 * the file. If it is `hold`, the rank also holds the file open for reading and writing. */
#include "unmodified.h"

static int failure_count;

static void append_line(const char *path) {
    FILE *log = fopen(path, "a");
    if (log) {
        REQUIRE(fputs("line\n", log) >= 0 && !fclose(log));
    } else {
        perror("fopen");
        failure_count++;
    }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    append_line(argv[2]);
    if (is_variant("hold")) REQUIRE(open(argv[2], O_RDWR) >= 0);
    while (access(argv[3], F_OK)) {
        advance_model();
        if (is_variant("truncate")) REQUIRE(!truncate(argv[2], 0));
        append_line(argv[2]);
        append_line(argv[2]);
    }
    printf("%d failed opens\n", failure_count);
    return MPI_Finalize();
}
