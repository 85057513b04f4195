/* Writes the file "lock" under flock, and replaces that descriptor by one without a lock, as `exec 9>> lock` does. */
#include "unmodified.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = open("lock", O_RDWR);
    REQUIRE(!flock(descriptor, LOCK_EX) && write(descriptor, "header\n", 7) == 7);
    if (is_variant("unlock")) REQUIRE(!flock(descriptor, LOCK_UN));
    REQUIRE(dup2(open("lock", O_RDWR), descriptor) == descriptor);
    fprintf(stderr, "reopened\n");
    for (int step = 0; step < 20; step++) advance_model();
    return MPI_Finalize();
}
