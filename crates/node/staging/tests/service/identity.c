/* Tells the preloaded library of two restores, in which the kernel has reused inode numbers. */
#include <assert.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/stat.h>

struct change {
    unsigned long old_device, old_inode, new_device, new_inode;
};

static unsigned long read_inode(int file) {
    struct stat status;
    struct statx extended_status;
    assert(!fstat(file, &status) && !statx(file, "", AT_EMPTY_PATH, STATX_INO, &extended_status));
    assert(status.st_ino == extended_status.stx_ino);
    return status.st_ino;
}

int main(void) {
    int (*apply_changes)(const struct change *, size_t) = dlsym(RTLD_DEFAULT, "respare_apply_inode_changes");
    int files[3];
    unsigned long inodes[3];
    struct stat status;
    for (int index = 0; index < 3; index++) inodes[index] = read_inode(files[index] = memfd_create("file", 0));
    assert(!fstat(files[0], &status));
#define CHANGE(old, new) {status.st_dev, inodes[old], status.st_dev, inodes[new]}

    assert(!apply_changes((struct change[]){CHANGE(0, 1)}, 1));
    unsigned long reused_inode = read_inode(files[0]);
    assert(read_inode(files[1]) == inodes[0] && read_inode(files[2]) == inodes[2]);
    for (int index = 0; index < 3; index++) assert(reused_inode != inodes[index]);

    assert(!apply_changes((struct change[]){CHANGE(1, 0), CHANGE(0, 2)}, 2));
    assert(read_inode(files[0]) == inodes[0] && read_inode(files[2]) == reused_inode);
    assert(read_inode(files[1]) == inodes[1]);
}
