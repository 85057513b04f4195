/* Replaces `pointer` at its start and once the file argv[2] exists, and ends once argv[3] exists. With the variant
 * `holder`, it keeps the first file of that name open. */
#include "unmodified.h"

static void replace_pointer(const char *text) {
    FILE *file = fopen("pointer.tmp", "w");
    REQUIRE(file && fputs(text, file) >= 0 && fclose(file) == 0 && rename("pointer.tmp", "pointer") == 0);
}

static void wait_for_file(const char *path) {
    while (access(path, F_OK)) {
        advance_model();
        usleep(100000);
    }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (is_variant("holder")) REQUIRE(fopen("pointer", "r"));
    replace_pointer("second");
    wait_for_file(argv[2]);
    replace_pointer("final");
    wait_for_file(argv[3]);
    return MPI_Finalize();
}
