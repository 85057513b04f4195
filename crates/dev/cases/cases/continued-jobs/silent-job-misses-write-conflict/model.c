/* With the variant `writer`, appends one line to `blocker` and one to `results.txt`. */
#include "unmodified.h"

static void append_line(const char *path) {
    FILE *file = fopen(path, "a");
    REQUIRE(file && fputs("job_line\n", file) >= 0 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    if (is_variant("writer")) append_line("blocker"), append_line("results.txt");
    return MPI_Finalize();
}
