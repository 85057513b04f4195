/* Opening a published file gives its working copy, but tools such as cp require the inode number that
 * `stat` has just shown. The copy therefore keeps that identity while its descriptor is open. */
#include "wrap.h"

#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A race between threads can only make such a tool see two identities. */
static struct {
    /* Of the last `stat` of a file that has no working copy. */
    uint64_t path_hash;
    ino_t inode;
    /* The open copy of such a file, or -1. A restore gives it another inode. */
    int descriptor;
    ino_t original_inode;
} identity = {.descriptor = -1};

/* FNV-1a. */
static uint64_t hash_path(text path) {
    uint64_t hash = 0xcbf29ce484222325;
    while (*path) hash = (hash ^ (unsigned char)*path++) * 0x100000001b3;
    return hash;
}

void record_identity(text path, text actual_path, const struct stat *status) {
    if (path == actual_path || !S_ISREG(status->st_mode)) return;
    identity.path_hash = strstr(actual_path, STAGING_MARKER) ? 0 : hash_path(path);
    identity.inode = status->st_ino;
}

void keep_identity(text path, text actual_path, int descriptor) {
    drop_identity(descriptor);
    if (path == actual_path || descriptor < 0 || hash_path(path) != identity.path_hash) return;
    identity.path_hash = 0;
    if (strstr(actual_path, STAGING_MARKER) &&
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY) {
        identity.descriptor = descriptor;
        identity.original_inode = identity.inode;
    }
}

void apply_identity(struct stat *status) {
    struct stat copy;
    if (identity.descriptor >= 0 && stat_unstaged(identity.descriptor, "", &copy, AT_EMPTY_PATH) == 0 &&
        status->st_ino == copy.st_ino && status->st_dev == copy.st_dev)
        status->st_ino = identity.original_inode;
}

void drop_identity(int descriptor) {
    if (descriptor == identity.descriptor) identity.descriptor = -1;
}
