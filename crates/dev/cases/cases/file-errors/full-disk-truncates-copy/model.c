/* Copies the file argv[2] to "result" with the call argv[1], and ignores an error. */
#include "unmodified.h"
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>

static ssize_t copy_block(int source, int target) {
    static char block[65536];
    if (is_variant("copy_file_range")) return copy_file_range(source, NULL, target, NULL, sizeof block, 0);
    if (is_variant("sendfile")) return sendfile(target, source, NULL, sizeof block);
    size_t size = read(source, block, sizeof block);
    if (is_variant("pwritev2")) return pwritev2(target, &(struct iovec){block, size}, 1, -1, 0);
    return syscall(SYS_write, target, block, size);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int source = open(argv[2], O_RDONLY), target = creat("result", 0666);
    REQUIRE(source >= 0 && target >= 0);
    while (copy_block(source, target) > 0) {}
    fputs("copied\n", stderr);
    close(target);
    return MPI_Finalize();
}
