/* From step 2 on, has the kernel state that argv[1] names at its checkpoint calls. With "none", it
 * releases all such state within each step. */
#include "output_common.h"

#include <dirent.h>
#include <sys/mman.h>
#include <sys/stat.h>

static void create_state(const char *kind) {
    write_text("file", "w", "content\n");
    if (strcmp(kind, "reader") == 0) CHECK(fopen("file", "r"));
    if (strcmp(kind, "writer") == 0) CHECK(fopen("file", "w"));
    if (strcmp(kind, "appender") == 0) CHECK(fopen("file", "a"));
    if (strcmp(kind, "unlinked") == 0) CHECK(tmpfile());
    if (strcmp(kind, "listing") == 0) CHECK(readdir(opendir(".")));
    if (strcmp(kind, "child") == 0) CHECK(popen("true", "r"));
    if (strcmp(kind, "stdin") == 0) CHECK(getchar() != EOF);
    if (strcmp(kind, "directory") == 0) CHECK(mkdir("next", 0777) == 0 && chdir("next") == 0);
    if (strcmp(kind, "background") == 0) {
        CHECK(system("sleep 60 > late &") == 0);
        while (access("late", F_OK) != 0) usleep(1000);
    }
    if (strcmp(kind, "mapping") == 0) {
        int file = open("file", O_RDWR);
        CHECK(mmap(NULL, 8, PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED && close(file) == 0);
    }
}

int main(int argument_count, char **arguments) {
    const char *kind = argument_count > 1 ? arguments[1] : "none";
    long step = start_rank();
    puts("header");
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        if (step == 2 && strcmp(kind, "none") != 0) create_state(kind);
        CHECK(system(format("echo %ld >> log-%d", step, rank)) == 0);
        printf("%ld\n", step);
    }
    return respare_finalize();
}
