/* Records what this process appends to an unstaged file, and what it overwrites in one that the job has not created, so
 * that an undo can spare what other processes have written. src/append_log.rs creates and reads the logs. */
#include "appends.h"
#include "filter.h"
#include "wrap.h"

#include <dirent.h>
#include <errno.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { MAX_LOG_BYTES = 16 << 20, MAX_PART_COUNT = 16, MAX_THREAD_COUNT = 2, APPEND_OFFSET = -1 };
enum record_kind { DUPLICATE_RECORD = 2, CLOSE_RECORD, SEEK_RECORD, APPEND_RECORD, OVERWRITE_RECORD };

/* Whether a descriptor without O_APPEND can have a log. Until then, its writes need not look for one. */
static _Atomic bool has_overwrite_logs;

static _Atomic unsigned appending_thread_count;
/* Set once that count has exceeded MAX_THREAD_COUNT, since a cut needs a time at which it is 0. */
static _Atomic bool is_recording_disabled;

/* FNV-1a */
static uint64_t hash_text(uint64_t hash, text bytes) {
    for (; *bytes; bytes++) hash = (hash ^ (unsigned char)*bytes) * 0x100000001b3u;
    return hash;
}

/* Writes the path of the entry `name` in the directory of the links to the logs. */
static bool format_entry_path(text name, char path[PATH_MAX]) {
    text job = strstr(get_outside_flag_path(), STAGING_MARKER);
    if (!job) return false;
    job += strlen(STAGING_MARKER);
    return snprintf(path, PATH_MAX, "%s/.respare-undo-%.*s/links/%s", get_temporary_directory(), (int)strcspn(job, "/"), job,
                    name) < PATH_MAX;
}

/* Writes the path of the link to the log of `descriptor`, which need not exist. */
static bool format_link_path(int descriptor, char path[PATH_MAX]) {
    read_descriptor_path(descriptor, path);
    if (*path != '/' || strstr(path, STAGING_MARKER)) return false;
    uint64_t key = hash_text(hash_text(0xcbf29ce484222325u, get_socket_name()), path);
    char name[32];
    snprintf(name, sizeof name, "%u-%016llx", get_client_id(), (unsigned long long)key);
    return format_entry_path(name, path);
}

/* Returns whether the directory of the links has the entry `name`, or with an empty `name` whether it exists. */
__attribute__((noinline)) static bool has_entry(text name) {
    char path[PATH_MAX];
    return format_entry_path(name, path) && call_unstaged(SYS_faccessat, AT_FDCWD, path, F_OK) == 0;
}

static void detect_overwrite_logs(void) {
    if (!has_overwrite_logs && has_agent() && has_entry("overwrites")) has_overwrite_logs = true;
}

__attribute__((noinline)) static bool is_unstaged_file(int descriptor) {
    char path[PATH_MAX];
    struct stat status;
    return format_link_path(descriptor, path) && call_unstaged(SYS_fstat, descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

/* The file can get its first log at a later cut, so this does not look for the link. */
void prepare_write_records(int descriptor, int flags) {
    if (descriptor < 0 || !(flags & O_ACCMODE) || !has_agent()) return;
    int saved_errno = errno;
    bool is_update = !(flags & (O_TRUNC | O_EXCL));
    if (is_update) detect_overwrite_logs();
    if ((flags & O_APPEND ? flags & O_TRUNC || has_entry("") : is_update && (has_overwrite_logs || is_verify_run())) &&
        is_unstaged_file(descriptor))
        trap_inline_writes();
    errno = saved_errno;
}

/* Returns the offset of `descriptor` if only appends and seeks move it, or else 0. */
static uint64_t read_append_offset(int descriptor) {
    long flags = call_unstaged(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_APPEND);
    return flags == (O_WRONLY | O_APPEND) ? call_unstaged(SYS_lseek, descriptor, 0L, SEEK_CUR) : 0;
}

static bool write_record(int log, int descriptor, enum record_kind kind, int64_t offset, const struct iovec *parts, int count,
                         bool *is_fenced) {
    struct stat file, log_file;
    struct rlimit limit;
    if (!parts || count < 0 || count > MAX_PART_COUNT || call_unstaged(SYS_fstat, descriptor, &file) != 0 ||
        call_unstaged(SYS_fstat, log, &log_file) != 0 || getrlimit(RLIMIT_FSIZE, &limit) != 0)
        return false;
    if ((*is_fenced = log_file.st_mode & S_ISVTX)) return true;
    struct {
        uint32_t process_id, kind;
        uint64_t position, descriptor_offset, byte_count;
    } header = {call_unstaged(SYS_getpid, 0), kind, kind == APPEND_RECORD ? file.st_size : offset,
                read_append_offset(descriptor), 0};
    struct iovec record[MAX_PART_COUNT + 1] = {{&header, sizeof header}};
    for (int index = 0; index < count; index++) header.byte_count += (record[index + 1] = parts[index]).iov_len;
    uint64_t size = sizeof header + header.byte_count, end = log_file.st_size + size;
    if (!log_file.st_size || end > MAX_LOG_BYTES || end > limit.rlim_cur) return false;
    long result = call_unstaged(SYS_writev, log, record, count + 1);
    if (result > 0) count_written_bytes(result);
    return (uint64_t)result == size;
}

/* Returns whether it has recorded `parts`. Its buffer stays off the stack of a caller that does not append. */
__attribute__((noinline)) static bool update_log(int descriptor, enum record_kind kind, int64_t offset,
                                                 const struct iovec *parts, int count, bool *is_fenced) {
    char path[PATH_MAX];
    if (!format_link_path(descriptor, path)) return false;
    int log = call_unstaged(SYS_openat, AT_FDCWD, path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (log < 0 && errno == ENOENT) return false;
    if (++appending_thread_count > MAX_THREAD_COUNT) is_recording_disabled = true;
    bool is_recorded = log >= 0 && write_record(log, descriptor, kind, offset, parts, count, is_fenced);
    /* An empty log is invalid. */
    if (!is_recorded) call_unstaged(SYS_truncate, path, 0);
    if (log >= 0) call_unstaged(SYS_close, log);
    if (!is_recorded) appending_thread_count--;
    return is_recorded;
}

/* The next two functions open no descriptor, so a cut may interrupt them. A restore changes the link's path. */
__attribute__((noinline)) static bool has_link(int descriptor) {
    char path[PATH_MAX];
    uint64_t client_hash = hash_text(get_client_id(), get_socket_name());
    return (format_link_path(descriptor, path) && (call_unstaged(SYS_faccessat, AT_FDCWD, path, F_OK) == 0 || errno != ENOENT)) ||
           client_hash != hash_text(get_client_id(), get_socket_name());
}

__attribute__((noinline)) static void truncate_log(int descriptor) {
    char path[PATH_MAX];
    if (format_link_path(descriptor, path)) call_unstaged(SYS_truncate, path, 0);
}

static bool may_have_log(int descriptor, long flags) {
    return flags > 0 && (flags & O_ACCMODE) != O_RDONLY && (flags & O_APPEND || has_overwrite_logs || is_verify_run()) &&
           has_link(descriptor);
}

static void record_event(int descriptor, enum record_kind kind) {
    int saved_errno = errno;
    bool is_fenced, has_log = has_agent() && may_have_log(descriptor, call_unstaged(SYS_fcntl, descriptor, F_GETFL));
    if (has_log && is_recording_disabled) {
        truncate_log(descriptor);
    } else if (has_log) {
        respare_staging_call_count++;
        if (update_log(descriptor, kind, 0, &(struct iovec){0}, 0, &is_fenced)) appending_thread_count--;
        respare_staging_call_count--;
    }
    errno = saved_errno;
}

void record_duplicate(int descriptor) { record_event(descriptor, DUPLICATE_RECORD); }

void record_close(int descriptor) { record_event(descriptor, CLOSE_RECORD); }

/* Returns `result`, that of a seek. */
static off_t record_seek(int descriptor, off_t offset, int origin, off_t result) {
    if (result > 0 && (offset || origin != SEEK_CUR)) record_event(descriptor, SEEK_RECORD);
    return result;
}

#define WRAP_SEEK(name)                                                                            \
    DEFINE(off_t, name, (int descriptor, off_t offset, int origin)) {                              \
        return record_seek(descriptor, offset, origin, NEXT(name)(descriptor, offset, origin));    \
    }
WRAP_SEEK(lseek)
WRAP_SEEK(lseek64)

static off_t (*next_stream_seek)(FILE *stream, off_t offset, int origin);

static off_t seek_stream(FILE *stream, off_t offset, int origin) {
    return record_seek(stream->_fileno, offset, origin, next_stream_seek(stream, offset, origin));
}

void start_append_records(void) {
    next_stream_seek = dlsym(RTLD_NEXT, "_IO_file_seek");
    replace_stream_function(next_stream_seek, seek_stream);
    detect_overwrite_logs();
}

/* No cut may separate a record from its write, and a cancelled thread would prevent all cuts. */
struct append start_write(int descriptor, int64_t offset, const struct iovec *parts, int count) {
    int saved_errno = errno;
    struct append append = {0};
    long flags = has_agent() ? call_unstaged(SYS_fcntl, descriptor, F_GETFL) : 0;
    bool has_log = may_have_log(descriptor, flags);
    if (has_log && is_recording_disabled) {
        append.is_untracked = true;
        truncate_log(descriptor);
    } else if (has_log) {
        respare_staging_call_count++;
        enum record_kind kind = flags & O_APPEND ? APPEND_RECORD : OVERWRITE_RECORD;
        /* The position of this write is unknown. */
        if (kind == OVERWRITE_RECORD && offset == APPEND_OFFSET) parts = NULL;
        append.is_recorded = update_log(descriptor, kind, offset, parts, count, &append.is_fenced);
        if (append.is_recorded) pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &append.cancel_state);
        else respare_staging_call_count--;
    }
    errno = saved_errno;
    return append;
}

void finish_append(struct append append, int descriptor, bool is_complete) {
    /* A cut before the write has started another log. */
    if (append.is_untracked) truncate_log(descriptor);
    if (!append.is_recorded) return;
    appending_thread_count--;
    if (!is_complete) invalidate_append_log(descriptor);
    respare_staging_call_count--;
    pthread_setcancelstate(append.cancel_state, NULL);
    /* A write is a cancellation point. Before glibc 2.34, `pthread_testcancel` is not in libc. */
    int cancel_type;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &cancel_type);
    pthread_setcanceltype(cancel_type, &cancel_type);
}

struct append start_append(int descriptor, const struct iovec *parts, int count) {
    return start_write(descriptor, APPEND_OFFSET, parts, count);
}

void invalidate_append_log(int descriptor) { start_append(descriptor, NULL, 0); }

__thread int logged_descriptor = -1;

/* Returns `result`, that of a write to `descriptor`. Any other error of a copy can be its source's. */
static ssize_t report_full_disk(int descriptor, ssize_t result) {
    if (result < 0 && (errno == ENOSPC || errno == EDQUOT)) check_failed_change(descriptor);
    return result;
}

bool is_write_call(long number) {
    return number == SYS_write || number == SYS_writev || number == SYS_pwrite64 || number == SYS_pwritev;
}

long call_with_append_record(long number, const long arguments[6], long (*call)(long number, const long arguments[6])) {
    int descriptor = arguments[0];
    if (descriptor == logged_descriptor) return call(number, arguments);
    wait_for_lease();
    bool is_vector = number == SYS_writev || number == SYS_pwritev;
    struct iovec single_part = {(void *)arguments[1], arguments[2]}, *parts = is_vector ? (void *)arguments[1] : &single_part;
    int count = is_vector ? arguments[2] : 1;
    bool is_sequential = number == SYS_write || number == SYS_writev, needs_offset = has_overwrite_logs || is_verify_run();
    int64_t offset = !is_sequential ? arguments[3] : needs_offset ? read_offset(descriptor) : APPEND_OFFSET;
    struct append append = start_write(descriptor, offset, parts, count);
    uint64_t byte_count = 0;
    for (int index = 0; append.is_recorded && index < count; index++) byte_count += parts[index].iov_len;
    long result = append.is_fenced ? (long)byte_count : call(number, arguments);
    int saved_errno = errno;
    /* Another thread or process can have moved the offset. */
    bool is_displaced = append.is_recorded && is_sequential && read_offset(descriptor) != offset + result &&
                        !(call_unstaged(SYS_fcntl, descriptor, F_GETFL) & O_APPEND);
    finish_append(append, descriptor, (uint64_t)result == byte_count && !is_displaced);
    errno = saved_errno;
    return report_full_disk(descriptor, result);
}

/* No record would follow once O_APPEND is cleared, and a cut starts a log once it is set. */
void check_new_status_flags(int descriptor, int flags) {
    int saved_errno = errno;
    int old_flags = call_unstaged(SYS_fcntl, descriptor, F_GETFL);
    if (old_flags & ~flags & O_APPEND) invalidate_append_log(descriptor);
    if (~old_flags & flags & O_APPEND && has_agent() && is_unstaged_file(descriptor)) trap_inline_writes();
    errno = saved_errno;
}

/* It runs after vfork too, so it allocates only on the stack. */
void invalidate_inherited_append_logs(void) {
    int saved_errno = errno;
    respare_staging_call_count++;
    int directory = call_unstaged(SYS_openat, AT_FDCWD, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    _Alignas(struct dirent64) char entries[1024];
    for (long size; (size = call_unstaged(SYS_getdents64, directory, entries, sizeof entries)) > 0;)
        for (char *entry = entries; entry < entries + size; entry += ((struct dirent64 *)entry)->d_reclen) {
            text name = ((struct dirent64 *)entry)->d_name;
            if (*name != '.' && call_unstaged(SYS_fcntl, atoi(name), F_GETFD) == 0) invalidate_append_log(atoi(name));
        }
    call_unstaged(SYS_close, directory);
    respare_staging_call_count--;
    errno = saved_errno;
}

/* glibc makes its system call inline. */
DEFINE(void, herror, (text prefix)) {
    invalidate_append_log(STDERR_FILENO);
    NEXT(herror)(prefix);
}

/* From glibc 2.37 on, these functions write without a stream. */
DEFINE(int, vdprintf, (int descriptor, text format, va_list arguments)) {
    invalidate_append_log(descriptor);
    return NEXT(vdprintf)(descriptor, format, arguments);
}

DEFINE(int, __vdprintf_chk, (int descriptor, int flag, text format, va_list arguments)) {
    invalidate_append_log(descriptor);
    return NEXT(__vdprintf_chk)(descriptor, flag, format, arguments);
}

#define CALL_WITH_ARGUMENT_LIST(call)                                                              \
    ({                                                                                             \
        va_list arguments;                                                                         \
        va_start(arguments, format);                                                               \
        int result = call;                                                                         \
        va_end(arguments);                                                                         \
        result;                                                                                    \
    })

DEFINE(int, dprintf, (int descriptor, text format, ...)) {
    return CALL_WITH_ARGUMENT_LIST(wrap_vdprintf(descriptor, format, arguments));
}

DEFINE(int, __dprintf_chk, (int descriptor, int flag, text format, ...)) {
    return CALL_WITH_ARGUMENT_LIST(wrap___vdprintf_chk(descriptor, flag, format, arguments));
}

#define WRAP_COPY(name, parameters, arguments)                                                     \
    DEFINE(ssize_t, name, parameters) { return invalidate_append_log(target), report_full_disk(target, NEXT(name) arguments); }
/* clang-format off */
WRAP_COPY(sendfile, (int target, int source, void *offset, size_t size), (target, source, offset, size))
WRAP_COPY(sendfile64, (int target, int source, void *offset, size_t size), (target, source, offset, size))
WRAP_COPY(copy_file_range, (int source, void *from, int target, void *to, size_t size, unsigned flags),
          (source, from, target, to, size, flags))
/* clang-format on */

/* A `struct aiocb` starts with its descriptor. */
#define WRAP_UNRECORDED_WRITES(suffix, vector_function)                                            \
    DEFINE(int, aio_write##suffix, (int *request)) {                                               \
        invalidate_append_log(*request);                                                           \
        return NEXT(aio_write##suffix)(request);                                                   \
    }                                                                                              \
    DEFINE(int, lio_listio##suffix, (int mode, int **requests, int count, void *event)) {          \
        for (int index = 0; index < count; index++)                                                \
            if (requests[index]) invalidate_append_log(*requests[index]);                          \
        return NEXT(lio_listio##suffix)(mode, requests, count, event);                             \
    }                                                                                              \
    DEFINE(int, posix_fallocate##suffix, (int descriptor, off_t offset, off_t length)) {           \
        invalidate_append_log(descriptor);                                                         \
        int error = NEXT(posix_fallocate##suffix)(descriptor, offset, length);                     \
        if (error == ENOSPC) check_short_write(descriptor);                                        \
        return error;                                                                              \
    }                                                                                              \
    DEFINE(ssize_t, vector_function, (int descriptor, void *parts, int count, off_t offset, int flags)) { \
        invalidate_append_log(descriptor);                                                         \
        return report_full_disk(descriptor, NEXT(pwritev2)(descriptor, parts, count, offset, flags)); \
    }
WRAP_UNRECORDED_WRITES(, pwritev2)
WRAP_UNRECORDED_WRITES(64, pwritev64v2)
