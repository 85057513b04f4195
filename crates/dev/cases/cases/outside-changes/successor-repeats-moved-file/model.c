/* In one step, rank 0 completes "data", creates "ready", and then creates many other files.
 * With argv[1] = "existing", "data" has a first line from an earlier epoch. */
#include <respare.h>

#include "unmodified.h"

static void append_text(const char *path, const char *text) {
    FILE *file = fopen(path, "a");
    REQUIRE(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

static void run_until_present(const char *path) {
    static int step;
    for (int is_present = 0; !is_present;) {
        REQUIRE(respare_checkpoint(step++) >= 0);
        advance_model();
        is_present = access(path, F_OK) == 0;
        MPI_Bcast(&is_present, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() == 0);
    if (rank == 0 && is_variant("existing")) append_text("data", "title\n");
    if (rank == 0) append_text("started", "");
    run_until_present("../may-write");
    if (rank == 0) append_text("data", "record\n"), append_text("ready", ""), append_text("blocker", "line\n");
    for (int index = 0; rank == 0 && index < 1000; index++) {
        char path[32];
        snprintf(path, sizeof path, "tile-%d", index);
        append_text(path, "tile\n");
    }
    run_until_present("../may-exit");
    return MPI_Finalize() || respare_finalize();
}
