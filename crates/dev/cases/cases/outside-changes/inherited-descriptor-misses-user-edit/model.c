#include "unmodified.h"

static void wait_for_fifo_close(const char *directory, const char *name) {
    char path[4096], byte;
    snprintf(path, sizeof path, "%s/%s", directory, name);
    int descriptor = open(path, O_RDONLY);
    REQUIRE(descriptor >= 0 && read(descriptor, &byte, 1) == 0 && !close(descriptor));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 100; step++) {
        advance_model();
        if (rank != 0 || step != 40) continue;
        char text[64] = "";
        wait_for_fifo_close(argv[1], "before_open");
        int descriptor = getenv("CONTROL") ? open("steering.txt", O_RDWR) : 7;
        wait_for_fifo_close(argv[1], "before_read");
        REQUIRE(read(descriptor, text, sizeof text - 1) > 0 && !close(descriptor));
        fputs(text, stdout);
    }
    return MPI_Finalize();
}
