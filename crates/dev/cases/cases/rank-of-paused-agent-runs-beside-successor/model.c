/* Appends its generation, as one digit, to the file argv[1] in each step, until that file is removed.
 * With argv[2] "checkpoint", a step has only a checkpoint call. With "image" and "regions" it has only an MPI call. */
#include <poll.h>
#include <respare.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    variant = argv[2];
    signal(SIGCONT, _exit);
    int file = open(argv[1], O_WRONLY | O_APPEND);
    REQUIRE(is_variant("image") || respare_init() == 0);
    uint64_t step = 0;
    REQUIRE(!is_variant("regions") || respare_protect("step", &step, sizeof step) == 0);
    REQUIRE(!is_variant("regions") || respare_restore(&step) >= 0);
    REQUIRE(!is_variant("regions") || respare_checkpoint(step) == 0);
    for (struct stat status; fstat(file, &status) == 0 && status.st_nlink; poll(NULL, 0, 2)) {
        REQUIRE((is_variant("checkpoint") ? respare_checkpoint(step++) : MPI_Barrier(MPI_COMM_WORLD)) == 0);
        /* `write` would wait for the lease itself, and hide a call that does not. */
        REQUIRE(pwritev2(file, &(struct iovec){getenv("RESPARE_GENERATION"), 1}, 1, -1, 0) == 1);
    }
    REQUIRE(is_variant("image") || respare_finalize() == 0);
    return MPI_Finalize();
}
