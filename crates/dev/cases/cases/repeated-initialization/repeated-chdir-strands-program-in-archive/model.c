/* Writes out/field from within that directory, which it creates if necessary, and then "restart" in its first directory. */
#include "unmodified.h"
#include <sys/stat.h>

static void write_file(const char *path) {
    FILE *file = fopen(path, "w");
    REQUIRE(file && fputs("new\n", file) >= 0 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (chdir("out")) REQUIRE(!mkdir("out", 0777) && !chdir("out"));
    write_file("field");
    REQUIRE(!chdir(".."));
    fprintf(stderr, "returned\n");
    for (int step = 0; step < 3; step++) advance_model();
    write_file("restart");
    return MPI_Finalize();
}
