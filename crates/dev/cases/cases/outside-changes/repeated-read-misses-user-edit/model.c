/* model reuse|reopen RELEASE_PATH EDIT_COUNT: reads version N of steering.txt once RELEASE_PATH has N bytes. */
#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = open("steering.txt", O_RDWR), has_stale_read = 0;
    for (int version = 1; version <= atoi(argv[3]); version++) {
        char text[64] = "";
        struct stat status;
        fprintf(stderr, "await %d\n", version);
        while (stat(argv[2], &status) || status.st_size < version) sleep_one_step();
        if (is_variant("reopen")) REQUIRE(!close(descriptor) && (descriptor = open("steering.txt", O_RDWR)) >= 0);
        REQUIRE(pread(descriptor, text, sizeof text - 1, 0) > 0);
        has_stale_read |= atoi(text) != version;
    }
    REQUIRE(!close(descriptor));
    printf("has_stale_read=%d\n", has_stale_read);
    return MPI_Finalize();
}
