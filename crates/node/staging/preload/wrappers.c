/* Replaces the glibc functions that take a path. */
#include "appends.h"
#include "wrap.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <unistd.h>

/* Returns the `result` of `call`, which has opened `descriptor`. */
#define OPEN_FILE(type, call, descriptor, directory, flags)                                        \
    text original_path = path;                                                                     \
    FORWARD(type, CALL_OPEN, directory, flags);                                                    \
    type result = call;                                                                            \
    keep_identity(descriptor, path != original_path, message.staged_id);                           \
    if (message.is_input) protect_input(descriptor, path);                                         \
    watch_reads(descriptor, path != original_path && !((flags) & (O_TRUNC | O_EXCL)));             \
    prepare_write_records(descriptor, flags);                                                      \
    return result

#define WRAP_OPEN(name, parameters, arguments, directory)                                          \
    DEFINE(int, name, parameters) {                                                                \
        va_list list;                                                                              \
        va_start(list, flags);                                                                     \
        int has_mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE;                        \
        mode_t mode = has_mode ? va_arg(list, mode_t) : 0;                                         \
        va_end(list);                                                                              \
        OPEN_FILE(int, NEXT(name) arguments, result, directory, flags);                            \
    }

#define WRAP_CHECKED_OPEN(name, parameters, arguments, directory)                                  \
    DEFINE(int, name, parameters) { OPEN_FILE(int, NEXT(name) arguments, result, directory, flags); }

#define WRAP_STREAM_OPEN(name, parameters, arguments)                                              \
    DEFINE(FILE *, name, parameters) {                                                             \
        OPEN_FILE(void *, NEXT(name) arguments, result ? fileno(result) : -1, AT_FDCWD,            \
                  parse_stream_mode(mode));                                                        \
    }

#define WRAP_PAIR(name, parameters, arguments, kind, source_directory, target_directory, flags)    \
    DEFINE(int, name, parameters) {                                                                \
        enum forward_result status =                                                                     \
            forward_pair(kind, source_directory, source, target_directory, target, flags);         \
        return status == FORWARD_PROCEED ? CALL_AS_STAGED(NEXT(name) arguments) : status;          \
    }

#define WRAP_CREATION(name, parameters, arguments, ...)                                            \
    DEFINE(int, name, parameters) {                                                                \
        FORWARD(int, __VA_ARGS__);                                                                 \
        return check_change_result(path, NEXT(name) arguments);                                    \
    }

long check_change_result(text path, long result) {
    if (result < 0 && (errno == ENOSPC || errno == EDQUOT)) check_failed_close((char *)path);
    return result;
}

static int parse_stream_mode(text mode) {
    int flags = mode[0] == 'r' ? 0 : O_CREAT | (mode[0] == 'a' ? O_APPEND : O_TRUNC);
    size_t length = strcspn(mode, ",");
    if (memchr(mode, 'x', length)) flags |= O_EXCL;
    return flags | (memchr(mode, '+', length) ? O_RDWR : mode[0] == 'r' ? O_RDONLY : O_WRONLY);
}

/* clang-format off */
WRAP_OPEN(open, (text path, int flags, ...), (path, flags, mode), AT_FDCWD)
WRAP_OPEN(open64, (text path, int flags, ...), (path, flags, mode), AT_FDCWD)
WRAP_OPEN(openat, (int at, text path, int flags, ...), (at, path, flags, mode), at)
WRAP_OPEN(openat64, (int at, text path, int flags, ...), (at, path, flags, mode), at)
WRAP_CHECKED_OPEN(__open_2, (text path, int flags), (path, flags), AT_FDCWD)
WRAP_CHECKED_OPEN(__open64_2, (text path, int flags), (path, flags), AT_FDCWD)
WRAP_CHECKED_OPEN(__openat_2, (int at, text path, int flags), (at, path, flags), at)
WRAP_CHECKED_OPEN(__openat64_2, (int at, text path, int flags), (at, path, flags), at)
WRAP_BOTH(int, creat, (text path, mode_t mode), (path, mode),
          CALL_OPEN, AT_FDCWD, O_WRONLY | O_CREAT | O_TRUNC)
WRAP_STREAM_OPEN(fopen, (text path, text mode), (path, mode))
WRAP_STREAM_OPEN(fopen64, (text path, text mode), (path, mode))
WRAP_STREAM_OPEN(freopen, (text path, text mode, void *stream), (path, mode, stream))
WRAP_STREAM_OPEN(freopen64, (text path, text mode, void *stream), (path, mode, stream))
WRAP(void *, opendir, (text path), (path), CALL_OPEN, AT_FDCWD, O_RDONLY)
WRAP_BOTH(int, scandir, (text path, void *list, void *filter, void *compare),
          (path, list, filter, compare), CALL_OPEN, AT_FDCWD, O_RDONLY)
WRAP_BOTH(int, scandirat, (int at, text path, void *list, void *filter, void *compare),
          (at, path, list, filter, compare), CALL_OPEN, at, O_RDONLY)
WRAP_BOTH(int, truncate, (text path, off_t length), (path, (note_unlogged_writes(), length)),
          CALL_OPEN, AT_FDCWD, O_WRONLY)

WRAP_BOTH(int, statfs, (text path, void *result), (path, result), INSPECT)
WRAP_BOTH(int, statvfs, (text path, void *result), (path, result), INSPECT)
WRAP(int, access, (text path, int mode), (path, mode), INSPECT)
WRAP(int, eaccess, (text path, int mode), (path, mode), INSPECT)
WRAP(int, euidaccess, (text path, int mode), (path, mode), INSPECT)
WRAP(int, faccessat, (int at, text path, int mode, int flags), (at, path, mode, flags), INSPECT_AT)
WRAP(ssize_t, readlink, (text path, char *result, size_t size), (path, result, size), INSPECT_LINK)
WRAP(ssize_t, readlinkat, (int at, text path, char *result, size_t size), (at, path, result, size),
     CALL_INSPECT, at, AT_SYMLINK_NOFOLLOW)
WRAP(ssize_t, getxattr, (text path, text key, void *result, size_t size), (path, key, result, size),
     INSPECT)
WRAP(ssize_t, lgetxattr, (text path, text key, void *result, size_t size),
     (path, key, result, size), INSPECT_LINK)
WRAP(ssize_t, listxattr, (text path, char *result, size_t size), (path, result, size), INSPECT)
WRAP(ssize_t, llistxattr, (text path, char *result, size_t size), (path, result, size),
     INSPECT_LINK)
WRAP(long, pathconf, (text path, int key), (path, key), INSPECT)

WRAP(int, chdir, (text path), (path), CALL_CHANGE_DIRECTORY, AT_FDCWD, 0)
WRAP_CREATION(mkdir, (text path, mode_t mode), (path, mode), CALL_MAKE_DIRECTORY, AT_FDCWD, 0)
WRAP_CREATION(mkdirat, (int at, text path, mode_t mode), (at, path, mode), CALL_MAKE_DIRECTORY, at, 0)
WRAP(int, rmdir, (text path), (path), CALL_REMOVE_DIRECTORY, AT_FDCWD, 0)
WRAP(int, unlink, (text path), (path), CALL_REMOVE_FILE, AT_FDCWD, 0)
WRAP(int, unlinkat, (int at, text path, int flags), (at, path, flags),
     flags & AT_REMOVEDIR ? CALL_REMOVE_DIRECTORY : CALL_REMOVE_FILE, at, 0)
WRAP_CREATION(symlink, (text value, text path), (value, path), CALL_MAKE_SYMBOLIC_LINK, AT_FDCWD, 0)
WRAP_CREATION(symlinkat, (text value, int at, text path), (value, at, path),
              CALL_MAKE_SYMBOLIC_LINK, at, 0)

WRAP_PAIR(rename, (text source, text target), (source, target), CALL_RENAME, AT_FDCWD, AT_FDCWD, 0)
WRAP_PAIR(renameat, (int source_at, text source, int target_at, text target),
          (source_at, source, target_at, target), CALL_RENAME, source_at, target_at, 0)
WRAP_PAIR(renameat2, (int source_at, text source, int target_at, text target, unsigned flags),
          (source_at, source, target_at, target, flags), CALL_RENAME, source_at, target_at, flags)
WRAP_PAIR(link, (text source, text target), (source, target), CALL_LINK, AT_FDCWD, AT_FDCWD, 0)
WRAP_PAIR(linkat, (int source_at, text source, int target_at, text target, int flags),
          (source_at, source, target_at, target, flags), CALL_LINK, source_at, target_at, flags)
/* clang-format on */

/* glibc's own versions of the functions below make internal calls, which cannot be replaced. */

/* Copies `path` to `result` of `size` bytes, or to new memory if `result` is null. */
static char *return_path(text path, char *result, size_t size) {
    if (!result && !size) return strdup(path);
    if (strlen(path) >= size) return errno = ERANGE, NULL;
    return result || (result = malloc(size)) ? strcpy(result, path) : NULL;
}

/* `realpath` and `getcwd` never return a path in the staging directory, which changes with the
 * generation. */
DEFINE(char *, realpath, (text path, char *result)) {
    text original_path = path;
    DECLARE_MESSAGE(message);
    if (forward_call(&message, &path, CALL_RESOLVE, AT_FDCWD, 0) != FORWARD_PROCEED) return NULL;
    if (path != original_path) return return_path(path, result, result ? PATH_MAX : 0);
    /* Without a version, dlsym can return glibc's old definition, which needs `result`. */
    char resolved[PATH_MAX];
    if (!NEXT(realpath)(path, result ? result : resolved)) return NULL;
    return result ? result : strdup(resolved);
}

DEFINE(char *, __realpath_chk, (text path, char *result, size_t size)) {
    return size < PATH_MAX ? NEXT(__realpath_chk)(path, result, size) : wrap_realpath(path, result);
}

DEFINE(char *, canonicalize_file_name, (text path)) { return wrap_realpath(path, NULL); }

/* Writes the working directory as the program knows it. The job can have renamed any but the launch directory. */
static bool find_working_directory(char path[PATH_MAX]) {
    int saved_errno = errno;
    bool is_linked = call_kernel_directly(SYS_getcwd, (long[6]){(long)path, PATH_MAX}) > 0 && *path == '/';
    if (is_linked && (!has_agent() || strcmp(path, get_launch_directory()) == 0)) return true;
    text known_path = ".";
    DECLARE_MESSAGE(message);
    if (forward_call(&message, &known_path, CALL_RESOLVE, AT_FDCWD, 0) == FORWARD_FAILED &&
        (!is_linked || errno == ENOENT || strstr(path, STAGING_MARKER)))
        return false;
    if (*known_path == '/') strcpy(path, known_path);
    else if (!is_linked) return false;
    errno = saved_errno;
    return true;
}

DEFINE(char *, getcwd, (char *result, size_t size)) {
    char path[PATH_MAX];
    if (result && !size) return errno = EINVAL, NULL;
    if (find_working_directory(path)) return return_path(path, result, size);
    return errno == ENAMETOOLONG ? CALL_AS_STAGED(NEXT(getcwd)(result, size)) : NULL;
}

long read_working_directory(char *result, size_t size) {
    char path[PATH_MAX];
    if (!find_working_directory(path)) return -1;
    if (!result || !size) return errno = size ? EFAULT : ERANGE, -1;
    return return_path(path, result, size) ? (long)strlen(path) + 1 : -1;
}

DEFINE(char *, __getcwd_chk, (char *result, size_t size, size_t capacity)) {
    return size > capacity ? NEXT(__getcwd_chk)(result, size, capacity) : wrap_getcwd(result, size);
}

DEFINE(char *, get_current_dir_name, (void)) {
    text path = getenv("PWD");
    struct stat named, current;
    if (path && !strstr(path, STAGING_MARKER) && stat_target(path, &named) == 0 && stat_target(".", &current) == 0 &&
        named.st_dev == current.st_dev && named.st_ino == current.st_ino)
        return strdup(path);
    return wrap_getcwd(NULL, 0);
}

DEFINE(int, close, (int descriptor)) {
    return CLOSE_FILE(descriptor, (record_close(descriptor), NEXT(close)(descriptor)));
}

DEFINE(int, fsync, (int file)) { return check_sync_result(file, NEXT(fsync)(file)); }

DEFINE(int, fdatasync, (int file)) { return check_sync_result(file, NEXT(fdatasync)(file)); }

static int track_duplicate(int file, int duplicate) {
    /* After vfork, this changes the state of the parent's descriptor, which may need the watch. */
    watch_reads(duplicate, true);
    record_duplicate(duplicate);
    return copy_identity(file, duplicate);
}

DEFINE(int, dup, (int file)) { return track_duplicate(file, NEXT(dup)(file)); }

DEFINE(int, dup2, (int file, int number)) {
    record_close(number);
    return track_duplicate(file, NEXT(dup2)(file, number));
}

DEFINE(int, dup3, (int file, int number, int flags)) {
    record_close(number);
    return track_duplicate(file, NEXT(dup3)(file, number, flags));
}

#define WRAP_CONTROL(name)                                                                         \
    DEFINE(int, name, (int file, int command, long argument)) {                                    \
        int result = control_descriptor(file, command, argument);                                  \
        return command == F_DUPFD || command == F_DUPFD_CLOEXEC ? track_duplicate(file, result) : result; \
    }

WRAP_CONTROL(fcntl)
WRAP_CONTROL(fcntl64)

DEFINE(int, fclose, (FILE *stream)) {
    int saved_errno = errno, descriptor = fileno(stream);
    errno = saved_errno;
    return CLOSE_FILE(descriptor, (record_close(descriptor), NEXT(fclose)(stream)));
}

__attribute__((destructor)) static void report_open_files(void) {
    DIR *descriptors = NEXT(opendir)("/proc/self/fd");
    for (struct dirent *entry; descriptors && (entry = readdir(descriptors));)
        if (entry->d_name[0] != '.') report_close(atoi(entry->d_name)), record_close(atoi(entry->d_name));
    if (descriptors) closedir(descriptors);
}

DECLARE(int, fstatat, (int at, text path, void *result, int flags));

/* Before version 2.33, glibc exports no function of the `stat` family under its own name. */
int stat_unstaged(int at, text path, void *result, int flags) {
    __typeof__(&wrap_fstatat) function = NEXT(fstatat);
    return function ? CALL_AS_STAGED(function(at, path, result, flags))
                    : call_unstaged(SYS_newfstatat, at, path, result, flags);
}

/* Gives a listing the status of its directory, since programs that walk a tree compare the two. */
static void stat_listed_directory(int descriptor, struct stat *result) {
    if (is_listing(descriptor)) read_path_status(descriptor, ".", result, 0, &(struct file_id){0});
}

/* Returns `status`, the outcome of a call that has read `result` from `descriptor`. */
static int finish_descriptor_stat(int status, int descriptor, struct stat *result) {
    int saved_errno = errno;
    if (status == 0 && S_ISDIR(result->st_mode)) stat_listed_directory(descriptor, result);
    errno = saved_errno;
    return status;
}

__attribute__((noinline)) int read_path_status(int at, text path, void *result, int flags, struct file_id *staged_id) {
    FORWARD(int, INSPECT_AT);
    *staged_id = message.staged_id;
    int outcome = stat_unstaged(at, path, result, flags);
    if (outcome == 0 && message.link_count) ((struct stat *)result)->st_nlink = message.link_count;
    if (outcome == 0 && message.has_times) {
        ((struct stat *)result)->st_mtim = message.times[0];
        ((struct stat *)result)->st_ctim = message.times[1];
        ((struct stat *)result)->st_size = message.directory_size;
    }
    return path && *path ? outcome : finish_descriptor_stat(outcome, at, result);
}

int read_descriptor_status(int descriptor, void *result) {
    return finish_descriptor_stat(call_unstaged(SYS_fstat, descriptor, result), descriptor, result);
}

DECLARE(int, statx, (int at, text path, int flags, unsigned mask, void *result));

int read_extended_status(int at, text path, int flags, unsigned mask, void *result, struct file_id *staged_id) {
    FORWARD(int, INSPECT_AT);
    *staged_id = message.staged_id;
    int outcome = NEXT(statx)(at, path, flags, mask, result);
    if (outcome == 0 && message.link_count) ((struct statx *)result)->stx_nlink = message.link_count;
    if (outcome == 0 && message.has_times) ((struct statx *)result)->stx_size = message.directory_size;
    for (int index = 0; outcome == 0 && message.has_times && index < 2; index++)
        *(index ? &((struct statx *)result)->stx_ctime : &((struct statx *)result)->stx_mtime) =
            (struct statx_timestamp){.tv_sec = message.times[index].tv_sec, .tv_nsec = message.times[index].tv_nsec};
    return outcome;
}

void find_working_copy(int descriptor, struct file_id *staged_id) {
    char own_path[PATH_MAX];
    read_descriptor_path(descriptor, own_path);
    text path = own_path;
    if (!strstr(path, STAGING_MARKER)) return;
    DECLARE_MESSAGE(message);
    forward_call(&message, &path, INSPECT_LINK);
    *staged_id = message.staged_id;
}

/* Makes `glob` list directories through this library. glob_t and glob64_t have the same layout. */
#define WRAP_GLOB(name)                                                                            \
    DEFINE(int, name, (text pattern, int flags, void *on_error, glob_t *result)) {                 \
        if (!(flags & GLOB_ALTDIRFUNC)) {                                                          \
            result->gl_opendir = wrap_opendir;                                                     \
            result->gl_readdir = (void *)readdir64;                                                 \
            result->gl_closedir = (void *)closedir;                                                 \
            result->gl_stat = (void *)stat_target;                                                 \
            result->gl_lstat = (void *)stat_link;                                                  \
        }                                                                                          \
        return NEXT(name)(pattern, flags | GLOB_ALTDIRFUNC, on_error, result);                     \
    }

WRAP_GLOB(glob)
WRAP_GLOB(glob64)

DEFINE(int, remove, (text path)) {
    return wrap_unlink(path) == 0 ? 0 : errno == EISDIR ? wrap_rmdir(path) : -1;
}

/* Creates a file, or a directory if `flags` is O_DIRECTORY, with random letters in place of the
 * "XXXXXX" that precedes the last `suffix_length` bytes of `pattern`. */
static int create_temporary(char *pattern, int suffix_length, int flags) {
    enum { LETTER_COUNT = 6, MAX_ATTEMPT_COUNT = 100 };
    long start = (long)strlen(pattern) - suffix_length - LETTER_COUNT;
    errno = EINVAL;
    if (suffix_length < 0 || start < 0 || strspn(pattern + start, "X") < LETTER_COUNT) return -1;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        uint8_t random_bytes[LETTER_COUNT];
        if (getrandom(random_bytes, LETTER_COUNT, 0) < 0) break;
        for (int index = 0; index < LETTER_COUNT; index++)
            pattern[start + index] = 'a' + random_bytes[index] % 26;
        int result = flags == O_DIRECTORY
                         ? wrap_mkdir(pattern, 0700)
                         : wrap_open(pattern, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
        if (result >= 0 || errno != EEXIST) return result;
    }
    return -1;
}

#define DEFINE_TEMPORARY(name, parameters, suffix_length, flags)                                   \
    DEFINE(int, name, parameters) { return create_temporary(pattern, suffix_length, flags); }      \
    DEFINE(int, name##64, parameters) { return create_temporary(pattern, suffix_length, flags); }

DEFINE_TEMPORARY(mkstemp, (char *pattern), 0, 0)
DEFINE_TEMPORARY(mkostemp, (char *pattern, int flags), 0, flags)
DEFINE_TEMPORARY(mkstemps, (char *pattern, int suffix_length), suffix_length, 0)
DEFINE_TEMPORARY(mkostemps, (char *pattern, int suffix_length, int flags), suffix_length, flags)

DEFINE(char *, mkdtemp, (char *pattern)) {
    return create_temporary(pattern, 0, O_DIRECTORY) == 0 ? pattern : NULL;
}
