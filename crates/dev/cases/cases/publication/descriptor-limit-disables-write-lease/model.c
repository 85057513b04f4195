/* Usage: model LOG_PATH FREE_DESCRIPTOR_COUNT. Holds the log open, and appends its host name in each step until it is killed.
   After the first line, it occupies all descriptors except FREE_DESCRIPTOR_COUNT. A step has no MPI call, since that would
   wait for the lease too. */
#include <sys/resource.h>

#include "unmodified.h"

enum { DESCRIPTOR_LIMIT = 256 };

static void occupy_descriptors(int source, int free_count) {
    struct rlimit limit = {DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT};
    int duplicates[DESCRIPTOR_LIMIT], duplicate_count = 0;
    REQUIRE(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    for (int descriptor; (descriptor = dup(source)) >= 0;) duplicates[duplicate_count++] = descriptor;
    REQUIRE(errno == EMFILE && duplicate_count >= free_count);
    while (free_count--) REQUIRE(close(duplicates[--duplicate_count]) == 0);
}

int main(int argc, char **argv) {
    char host_name[64];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int log = open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(log >= 0 && gethostname(host_name, sizeof host_name) == 0);
    for (long step = 0;; step++) {
        sleep_one_step();
        REQUIRE(dprintf(log, "%s\n", host_name) > 0);
        if (step == 0) occupy_descriptors(open("/dev/null", O_RDONLY), atoi(argv[2]));
    }
}
