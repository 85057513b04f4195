/* Opening a published file gives its working copy, but tools such as cp require the inode number that
 * `stat` has just shown. The copy therefore keeps that identity while its descriptor is open. */
#include "wrap.h"

#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define STAGING_MARKER "/.respare/staging-"

/* A race between threads can only make such a tool see two identities. */
static struct {
    /* Of the last `stat` of a file that has no working copy. */
    uint64_t path_hash;
    ino_t inode;
    /* The open copy of such a file. `copy_inode` is 0 if there is none. */
    int descriptor;
    dev_t copy_device;
    ino_t copy_inode, original_inode;
} identity;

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
    if (path == actual_path || descriptor < 0 || hash_path(path) != identity.path_hash) return;
    identity.path_hash = 0;
    struct stat status;
    if (!strstr(actual_path, STAGING_MARKER) || syscall(SYS_fstat, descriptor, &status) != 0 ||
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY)
        return;
    identity.descriptor = descriptor;
    identity.copy_device = status.st_dev;
    identity.copy_inode = status.st_ino;
    identity.original_inode = identity.inode;
}

void apply_identity(struct stat *status) {
    if (identity.copy_inode && status->st_ino == identity.copy_inode && status->st_dev == identity.copy_device)
        status->st_ino = identity.original_inode;
}

void drop_identity(int descriptor) {
    if (descriptor == identity.descriptor) identity.copy_inode = 0;
}

void drop_all_identities(void) { identity.copy_inode = identity.path_hash = 0; }
