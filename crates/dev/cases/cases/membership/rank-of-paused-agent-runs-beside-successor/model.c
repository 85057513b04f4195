/* Appends its generation, as one digit, to the file argv[1] in each step, until that file is removed.
 * With argv[2] "checkpoint", a step has only a checkpoint call. With "image" and "regions" it has only an MPI call. */
#include <poll.h>
#include <respare.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "unmodified.h"

/* The functions of glibc would wait for the lease themselves, and hide a call that does not. */
static long write_inline(int file, const void *bytes, size_t size) {
    long result = SYS_write;
    __asm__ volatile("syscall" : "+a"(result) : "D"((long)file), "S"(bytes), "d"(size) : "rcx", "r11", "memory");
    return result;
}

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
        REQUIRE(write_inline(file, getenv("RESPARE_GENERATION"), 1) == 1);
    }
    REQUIRE(is_variant("image") || respare_finalize() == 0);
    return MPI_Finalize();
}
