/* Lets the agent extend a lock on a working copy or a listing to its original; see src/file_locks.rs. */
#include "wrap.h"

#include <errno.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

enum { RETRY_NANOSECONDS = 50000000 };

/* Returns false if another process holds a conflicting lock. */
__attribute__((noinline)) static bool forward_lock(int descriptor, int operation) {
    char own_path[PATH_MAX];
    struct stat file;
    read_descriptor_path(descriptor, own_path);
    if (!strstr(own_path, STAGING_MARKER) || call_unstaged(SYS_fstat, descriptor, &file) != 0) return true;
    text path = S_ISDIR(file.st_mode) ? "." : own_path;
    DECLARE_MESSAGE(message);
    return forward_call(&message, &path, CALL_LOCK, descriptor, operation) != FORWARD_FAILED || errno != EWOULDBLOCK;
}

DEFINE(int, flock, (int descriptor, int operation)) {
    int saved_errno = errno;
    while (NEXT(flock)(descriptor, operation) == 0) {
        if (forward_lock(descriptor, operation & ~LOCK_NB)) return errno = saved_errno, 0;
        NEXT(flock)(descriptor, LOCK_UN);
        if (operation & LOCK_NB) return errno = EWOULDBLOCK, -1;
        if (nanosleep(&(struct timespec){.tv_nsec = RETRY_NANOSECONDS}, NULL) != 0) break;
    }
    return -1;
}
