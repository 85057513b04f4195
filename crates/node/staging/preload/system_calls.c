/* Stages the system calls that reach this library by number: through glibc's `syscall`, through a
 * redirected entry of glibc, or from the filter. It calls no other function that this library
 * replaces, since allocators use `syscall` during their initialization. */
#include "appends.h"
#include "filter.h"
#include "wrap.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/seccomp.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

/* The kernel's `struct open_how`. */
struct open_options {
    uint64_t flags, mode, resolve;
};

struct call {
    enum caller caller;
    long number, *arguments;
};

/* Linux before 5.9 does not show how many filters a process has. */
_Atomic bool respare_staging_has_foreign_filter;

system_call_function *get_next_syscall(void) {
    static system_call_function *next;
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    return next;
}

long call_kernel_directly(long number, const long arguments[6]) {
#ifndef __x86_64__
    return make_unstaged_call(number, arguments);
#endif
    unsigned long result = call_through_filter(number, arguments);
    return result > -4096ul ? (errno = -result, -1) : (long)result;
}

long make_unstaged_call(long number, const long arguments[6]) {
    if (is_filtered_call(number)) return call_kernel_directly(number, arguments);
    return get_next_syscall()(number, arguments[0], arguments[1], arguments[2], arguments[3],
                              arguments[4], arguments[5]);
}

static long call_next(struct call call) {
    return call.caller == CALLER_SYSCALL ? make_unstaged_call(call.number, call.arguments)
                                         : call_kernel_directly(call.number, call.arguments);
}

/* Code that opens a file inline also writes to it inline, which nothing logs. */
static long refuse_inline_call(text path) {
    return refuse_process("changes ", path, " with a direct system call, which cannot be staged; build "
                          "that code to call glibc, or write to an --unprotected-directory");
}

static bool is_redirected(text path, text actual_path) {
    return actual_path != path && strcmp(actual_path, path) != 0 && strncmp(actual_path, "/proc/", 6) != 0;
}

static bool is_special_node(struct call call, int path_index) {
    bool is_node = call.number == SYS_mknodat;
#ifdef SYS_mknod
    is_node |= call.number == SYS_mknod;
#endif
    return is_node && call.arguments[path_index + 1] & S_IFMT && !S_ISREG(call.arguments[path_index + 1]);
}

static bool returns_descriptor(long number) {
#ifdef SYS_open
    if (number == SYS_open || number == SYS_creat) return true;
#endif
    return number == SYS_openat || number == OPENAT2_NUMBER;
}

static bool is_read(enum call_kind kind, int flags) {
    return kind == CALL_INSPECT || (kind == CALL_OPEN && !(flags & (O_ACCMODE | O_CREAT | O_TRUNC)));
}

/* Its buffer stays off the stack of a call that has no path. */
__attribute__((noinline)) static long stage_path(struct call call, int path_index, enum call_kind kind,
                                                 int directory, int flags) {
    text path = (text)call.arguments[path_index], original_path = path;
    DECLARE_MESSAGE(message);
    enum forward_result status = forward_call(&message, &path, kind, directory, flags);
    if (status == FORWARD_FAILED) return -1;
    bool is_staged = status == FORWARD_DONE || (is_redirected(original_path, path) && !message.is_input);
    if (is_staged && is_special_node(call, path_index))
        return refuse_process("creates the FIFO, socket or device ", original_path,
                              ", which cannot be staged; create it in an --unprotected-directory");
    if (is_staged && call.caller == CALLER_INLINE && !is_read(kind, flags) && kind != CALL_CHANGE_DIRECTORY)
        return refuse_inline_call(original_path);
    if (status == FORWARD_DONE) return 0;
    call.arguments[path_index] = (long)path;
    long result = call_next(call);
    if (kind == CALL_MAKE_DIRECTORY || kind == CALL_MAKE_SYMBOLIC_LINK) check_change_result(path, result);
    if (returns_descriptor(call.number)) {
        keep_identity(result, path != original_path, message.staged_id);
        if (message.is_input) protect_input(result, path);
        prepare_write_records(result, flags);
        if (call.caller == CALLER_INLINE && result >= 0 && !is_read(kind, flags)) invalidate_append_log(result);
    }
    return result;
}

/* Stages `arguments[path_index]`. glibc reads the kernel's files on threads with small stacks. */
static long call_with_path(struct call call, int path_index, enum call_kind kind, int directory, int flags) {
    text path = (text)call.arguments[path_index];
    if (call.caller != CALLER_SYSCALL && path && is_read(kind, flags) &&
        (!*path || strncmp(path, "/proc/", 6) == 0 || strncmp(path, "/sys/", 5) == 0))
        return call_next(call);
    return stage_path(call, path_index, kind, directory, flags);
}

/* Stages a rename or a link. `has_directories` selects the argument order of `renameat`. */
static long call_with_pair(struct call call, enum call_kind kind, bool has_directories, unsigned flags) {
    const long *arguments = call.arguments;
    text target = (text)arguments[has_directories ? 3 : 1];
    enum forward_result status =
        has_directories ? forward_pair(kind, arguments[0], (text)arguments[1], arguments[2], target, flags)
                        : forward_pair(kind, AT_FDCWD, (text)arguments[0], AT_FDCWD, target, flags);
    if (status == FORWARD_DONE && call.caller == CALLER_INLINE) return refuse_inline_call(target);
    return status == FORWARD_PROCEED ? call_next(call) : status;
}

/* Changes the attributes of the working copy of the descriptor `arguments[0]`, if it has one. */
__attribute__((noinline)) static long call_with_descriptor(struct call call, enum call_kind kind) {
    const long *arguments = call.arguments;
    DECLARE_MESSAGE(message);
    text path = NULL;
    if (forward_descriptor(&message, &path, kind, arguments[0]) == FORWARD_FAILED) return -1;
    if (!path) return call_next(call);
    switch (call.number) {
    case SYS_fchmod: return call_unstaged(SYS_fchmodat, AT_FDCWD, path, arguments[1]);
    case SYS_fchown: return call_unstaged(SYS_fchownat, AT_FDCWD, path, arguments[1], arguments[2]);
    case SYS_fremovexattr: return call_unstaged(SYS_removexattr, path, arguments[1]);
    case SYS_fsetxattr:
        return call_unstaged(SYS_setxattr, path, arguments[1], arguments[2], arguments[3], arguments[4]);
    }
    /* The other calls take a directory and a path, which was null or empty. */
    call.arguments[0] = AT_FDCWD;
    call.arguments[1] = (long)path;
    return call_next(call);
}

static long change_attributes_at(struct call call, int flags) {
    text path = (text)call.arguments[1];
    return !path || (!*path && flags & AT_EMPTY_PATH)
               ? call_with_descriptor(call, CALL_CHANGE_ATTRIBUTES)
               : call_with_path(call, 1, CALL_CHANGE_ATTRIBUTES, call.arguments[0], flags);
}

static long add_foreign_filter(struct call call) {
    long result = call_next(call);
    if (result >= 0) respare_staging_has_foreign_filter = true;
    return result;
}

#define STAGE(kind, flags) return call_with_path(call, 0, kind, AT_FDCWD, flags)
#define STAGE_AT(kind, flags) return call_with_path(call, 1, kind, arguments[0], flags)
#define CREATE_FLAGS (O_WRONLY | O_CREAT | O_EXCL)

long call_for(enum caller caller, long number, long *arguments) {
    struct call call = {caller, number, arguments};
    log_system_call(number, arguments);
    if (is_write_call(number))
        return call_with_append_record(number, arguments, caller == CALLER_SYSCALL ? make_unstaged_call : call_kernel_directly);
    if (number == SYS_seccomp ? (int)arguments[0] == SECCOMP_SET_MODE_FILTER
                              : number == SYS_prctl && (int)arguments[0] == PR_SET_SECCOMP)
        return add_foreign_filter(call);
    if (number == SYS_mmap || number == SYS_mprotect || number == SYS_pkey_mprotect || number == SYS_mremap ||
        number == SYS_shmat)
        return check_memory_call(number, arguments, call_next(call));
    if (caller != CALLER_SYSCALL && staged_call_depth) return call_next(call);
    switch (number) {
#ifdef SYS_open
    case SYS_open: STAGE(CALL_OPEN, arguments[1]);
    case SYS_creat: STAGE(CALL_OPEN, O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_mknod: STAGE(CALL_OPEN, CREATE_FLAGS);
    case SYS_mkdir: STAGE(CALL_MAKE_DIRECTORY, 0);
    case SYS_rmdir: STAGE(CALL_REMOVE_DIRECTORY, 0);
    case SYS_unlink: STAGE(CALL_REMOVE_FILE, 0);
    case SYS_stat:
    case SYS_access: STAGE(CALL_INSPECT, 0);
    case SYS_lstat:
    case SYS_readlink: STAGE(CALL_INSPECT, AT_SYMLINK_NOFOLLOW);
    case SYS_chmod:
    case SYS_chown:
    case SYS_utime:
    case SYS_utimes: STAGE(CALL_CHANGE_ATTRIBUTES, 0);
    case SYS_lchown: STAGE(CALL_CHANGE_ATTRIBUTES, AT_SYMLINK_NOFOLLOW);
    case SYS_futimesat: return change_attributes_at(call, 0);
    case SYS_symlink: return call_with_path(call, 1, CALL_MAKE_SYMBOLIC_LINK, AT_FDCWD, 0);
    case SYS_rename: return call_with_pair(call, CALL_RENAME, false, 0);
    case SYS_link: return call_with_pair(call, CALL_LINK, false, 0);
#endif
    case SYS_execve:
        return execute_program(AT_FDCWD, (text)arguments[0], (void *)arguments[1], (void *)arguments[2], 0);
    case SYS_execveat:
        return execute_program(arguments[0], (text)arguments[1], (void *)arguments[2], (void *)arguments[3], arguments[4]);
    /* This library makes the next two calls through `syscall`. */
    case SYS_getcwd:
        if (caller == CALLER_INLINE) return read_working_directory((char *)arguments[0], arguments[1]);
        break;
    case SYS_close:
        if (caller == CALLER_INLINE) report_close(arguments[0]);
        break;
    case SYS_truncate: STAGE(CALL_OPEN, O_WRONLY);
    case SYS_chdir: STAGE(CALL_CHANGE_DIRECTORY, 0);
    case SYS_lgetxattr:
    case SYS_llistxattr: STAGE(CALL_INSPECT, AT_SYMLINK_NOFOLLOW);
    case SYS_statfs:
    case SYS_getxattr:
    case SYS_listxattr: STAGE(CALL_INSPECT, 0);
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr: STAGE(CALL_CHANGE_EXTENDED_ATTRIBUTE, 0);
    case SYS_fsetxattr:
    case SYS_fremovexattr: return call_with_descriptor(call, CALL_CHANGE_EXTENDED_ATTRIBUTE);
    case SYS_fchmod:
    case SYS_fchown: return call_with_descriptor(call, CALL_CHANGE_ATTRIBUTES);
    case SYS_fchmodat: return change_attributes_at(call, 0);
    case SYS_utimensat:
    case FCHMODAT2_NUMBER: return change_attributes_at(call, arguments[3]);
    case SYS_fchownat: return change_attributes_at(call, arguments[4]);
    case SYS_openat: STAGE_AT(CALL_OPEN, arguments[2]);
    case SYS_mknodat: STAGE_AT(CALL_OPEN, CREATE_FLAGS);
    case SYS_mkdirat: STAGE_AT(CALL_MAKE_DIRECTORY, 0);
    case SYS_unlinkat: STAGE_AT(arguments[2] & AT_REMOVEDIR ? CALL_REMOVE_DIRECTORY : CALL_REMOVE_FILE, 0);
    case SYS_inotify_add_watch:
        return call_with_path(call, 1, CALL_INSPECT, AT_FDCWD, arguments[2] & IN_DONT_FOLLOW ? AT_SYMLINK_NOFOLLOW : 0);
    case SYS_name_to_handle_at: STAGE_AT(CALL_INSPECT, arguments[4] & AT_SYMLINK_FOLLOW ? 0 : AT_SYMLINK_NOFOLLOW);
    case SYS_faccessat: STAGE_AT(CALL_INSPECT, 0);
    case SYS_readlinkat: STAGE_AT(CALL_INSPECT, AT_SYMLINK_NOFOLLOW);
    case SYS_statx: STAGE_AT(CALL_INSPECT, arguments[2]);
    case SYS_newfstatat:
    case FACCESSAT2_NUMBER: STAGE_AT(CALL_INSPECT, arguments[3]);
    case SYS_symlinkat: return call_with_path(call, 2, CALL_MAKE_SYMBOLIC_LINK, arguments[1], 0);
    case SYS_renameat: return call_with_pair(call, CALL_RENAME, true, 0);
    case SYS_renameat2: return call_with_pair(call, CALL_RENAME, true, arguments[4]);
    case SYS_linkat: return call_with_pair(call, CALL_LINK, true, arguments[4]);
    case OPENAT2_NUMBER: {
        const struct open_options *options = (void *)arguments[2];
        if (!options || (size_t)arguments[3] < sizeof *options) break;
        /* `resolve` would restrict the staged path instead of the program's. */
        if (options->resolve && has_agent()) return errno = ENOSYS, -1;
        STAGE_AT(CALL_OPEN, options->flags);
    }
    }
    return call_next(call);
}

DEFINE(long, syscall, (long number, long first, long second, long third, long fourth, long fifth, long sixth)) {
    return call_for(CALLER_SYSCALL, number, (long[]){first, second, third, fourth, fifth, sixth});
}

/* Before glibc 2.33, `mknod` and `mknodat` lead here, and not to an entry that is redirected. */
DEFINE(int, __xmknodat, (int version, int at, text path, mode_t mode, dev_t *device)) {
    (void)version;
    return wrap_syscall(SYS_mknodat, at, (long)path, mode, *device, 0, 0);
}

DEFINE(int, __xmknod, (int version, text path, mode_t mode, dev_t *device)) {
    return wrap___xmknodat(version, AT_FDCWD, path, mode, device);
}
