/* Stages the paths that a program passes to glibc's `syscall`. It calls no other function that this
 * library replaces, since allocators use `syscall` during their initialization. */
#include "wrap.h"

#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>

enum { OPENAT2_NUMBER = 437, FACCESSAT2_NUMBER = 439 };

/* The kernel's `struct open_how`. */
struct open_options {
    uint64_t flags, mode, resolve;
};

system_call_function *get_next_syscall(void) {
    static system_call_function *next;
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    return next;
}

static long call_next(long number, const long *arguments) {
    return call_unstaged(number, arguments[0], arguments[1], arguments[2], arguments[3],
                         arguments[4], arguments[5]);
}

/* Stages `arguments[path_index]`. Its buffer stays off the stack of a call that has no path. */
__attribute__((noinline)) static long call_with_path(long number, long *arguments, int path_index,
                                                     enum call_kind kind, int directory, int flags) {
    text path = (text)arguments[path_index], original_path = path;
    FORWARD(long, kind, directory, flags);
    arguments[path_index] = (long)path;
    long result = call_next(number, arguments);
    if (kind == CALL_OPEN && number != SYS_truncate) {
        keep_identity(original_path, path, result);
        if (message.is_input) protect_input(result, path);
    }
    return result;
}

/* Stages a rename or a link. `has_directories` selects the argument order of `renameat`. */
static long call_with_pair(long number, long *arguments, enum call_kind kind, bool has_directories,
                           unsigned flags) {
    enum forward_result status =
        has_directories
            ? forward_pair(kind, arguments[0], (text)arguments[1], arguments[2], (text)arguments[3], flags)
            : forward_pair(kind, AT_FDCWD, (text)arguments[0], AT_FDCWD, (text)arguments[1], flags);
    return status == FORWARD_PROCEED ? call_next(number, arguments) : status;
}

#define STAGE(kind, flags) return call_with_path(number, arguments, 0, kind, AT_FDCWD, flags)
#define STAGE_AT(kind, flags) return call_with_path(number, arguments, 1, kind, arguments[0], flags)

long call_staged(long number, long *arguments) {
    switch (number) {
#ifdef SYS_open
    case SYS_open: STAGE(CALL_OPEN, arguments[1]);
    case SYS_creat: STAGE(CALL_OPEN, O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_mkdir: STAGE(CALL_MAKE_DIRECTORY, 0);
    case SYS_rmdir: STAGE(CALL_REMOVE_DIRECTORY, 0);
    case SYS_unlink: STAGE(CALL_REMOVE_FILE, 0);
    case SYS_stat:
    case SYS_access: STAGE(CALL_INSPECT, 0);
    case SYS_lstat:
    case SYS_readlink: STAGE(CALL_INSPECT, AT_SYMLINK_NOFOLLOW);
    case SYS_symlink: return call_with_path(number, arguments, 1, CALL_MAKE_SYMBOLIC_LINK, AT_FDCWD, 0);
    case SYS_rename: return call_with_pair(number, arguments, CALL_RENAME, false, 0);
    case SYS_link: return call_with_pair(number, arguments, CALL_LINK, false, 0);
#endif
    case SYS_truncate: STAGE(CALL_OPEN, O_WRONLY);
    case SYS_chdir: STAGE(CALL_CHANGE_DIRECTORY, 0);
    case SYS_openat: STAGE_AT(CALL_OPEN, arguments[2]);
    case SYS_mkdirat: STAGE_AT(CALL_MAKE_DIRECTORY, 0);
    case SYS_unlinkat: STAGE_AT(arguments[2] & AT_REMOVEDIR ? CALL_REMOVE_DIRECTORY : CALL_REMOVE_FILE, 0);
    case SYS_faccessat: STAGE_AT(CALL_INSPECT, 0);
    case SYS_readlinkat: STAGE_AT(CALL_INSPECT, AT_SYMLINK_NOFOLLOW);
    case SYS_statx: STAGE_AT(CALL_INSPECT, arguments[2]);
    case SYS_newfstatat:
    case FACCESSAT2_NUMBER: STAGE_AT(CALL_INSPECT, arguments[3]);
    case SYS_symlinkat: return call_with_path(number, arguments, 2, CALL_MAKE_SYMBOLIC_LINK, arguments[1], 0);
    case SYS_renameat: return call_with_pair(number, arguments, CALL_RENAME, true, 0);
    case SYS_renameat2: return call_with_pair(number, arguments, CALL_RENAME, true, arguments[4]);
    case SYS_linkat: return call_with_pair(number, arguments, CALL_LINK, true, 0);
    case OPENAT2_NUMBER: {
        const struct open_options *options = (void *)arguments[2];
        if (!options || (size_t)arguments[3] < sizeof *options) break;
        /* `resolve` would restrict the staged path instead of the program's. */
        if (options->resolve && has_agent()) return errno = ENOSYS, -1;
        STAGE_AT(CALL_OPEN, options->flags);
    }
    }
    return call_next(number, arguments);
}
