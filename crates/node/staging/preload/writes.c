/* Logs which blocks of which files this process changes. src/write_log.rs reads the log, and
 * explains why a write that bypasses these functions is noticed. */
#include "appends.h"
#include "wrap.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/fs.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BLOCK_SHIFT = 16, ENTRY_CAPACITY = 16384, OPEN_ENTRY_COUNT = 16, MAX_SPIN_COUNT = 10000 };
#define LOG_MAGIC 0x676f6c6574697277u
#define FILE_END INT64_MAX

static struct {
    uint64_t magic;
    /* The bytes of all completed writes, to any kind of descriptor. */
    _Atomic uint64_t byte_count;
    /* The writes in progress. */
    _Atomic uint64_t active_count;
    /* The events after which files may have changed anywhere. */
    _Atomic uint64_t unlogged_count;
    uint64_t entry_count;
    /* A ring. The last OPEN_ENTRY_COUNT entries can still grow at their ends. */
    struct entry {
        uint64_t inode, first_block, last_block, write_count;
    } entries[ENTRY_CAPACITY];
} write_log;

void note_unlogged_writes(void) { write_log.unlogged_count++; }

void count_written_bytes(uint64_t byte_count) { write_log.byte_count += byte_count; }

/* A write that never ends makes every later reading of the log invalid. */
void disable_write_log(void) { write_log.active_count++; }

uint64_t get_write_log_address(void) {
    write_log.magic = LOG_MAGIC;
    return (uintptr_t)&write_log;
}

static void add_entry(uint64_t inode, uint64_t first_block, uint64_t last_block) {
    uint64_t count = write_log.entry_count;
    for (uint64_t age = 1; age <= OPEN_ENTRY_COUNT && age <= count; age++) {
        struct entry *entry = &write_log.entries[(count - age) % ENTRY_CAPACITY];
        if (entry->inode == inode && first_block - entry->last_block <= 1) {
            entry->last_block = last_block;
            entry->write_count++;
            return;
        }
    }
    write_log.entries[count % ENTRY_CAPACITY] = (struct entry){inode, first_block, last_block, 1};
    write_log.entry_count = count + 1;
}

/* Logs a change of the bytes from `start` up to `end`. */
__attribute__((noinline)) static void log_range(int descriptor, uint64_t start, uint64_t end) {
    static atomic_flag lock = ATOMIC_FLAG_INIT;
    struct statx status;
    int saved_errno = errno, flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
    bool is_known = call_unstaged(SYS_statx, descriptor, "", flags, STATX_TYPE | STATX_INO, &status) == 0;
    errno = saved_errno;
    if (is_known && !S_ISREG(status.stx_mode)) return;
    /* A signal handler can have interrupted the holder of the lock. */
    for (int spin = 0; is_known && spin < MAX_SPIN_COUNT; spin++) {
        if (atomic_flag_test_and_set(&lock)) continue;
        add_entry(status.stx_ino, start >> BLOCK_SHIFT, (end - 1) >> BLOCK_SHIFT);
        atomic_flag_clear(&lock);
        return;
    }
    note_unlogged_writes();
}

int64_t read_offset(int descriptor) {
    int saved_errno = errno;
    int64_t offset = syscall(SYS_lseek, descriptor, 0L, SEEK_CUR);
    errno = saved_errno;
    return offset;
}

/* Logs `byte_count` bytes that were written at the descriptor's offset, which was `start`. */
static void log_sequential_write(int descriptor, int64_t start, int64_t byte_count) {
    int64_t end = read_offset(descriptor);
    if (end - start == byte_count)
        log_range(descriptor, start, end);
    /* The agent reads all that follows the previous end of a file. */
    else if (!(syscall(SYS_fcntl, descriptor, F_GETFL) & O_APPEND))
        log_range(descriptor, 0, FILE_END), invalidate_append_log(descriptor);
}

/* Evaluates `call`, which writes `count` `parts` at `offset`, or at the descriptor's offset if that is -1. */
#define LOG_WRITE(descriptor, offset, parts, count, call)                                          \
    ({                                                                                             \
        write_log.active_count++;                                                                  \
        int64_t start = offset == -1 ? read_offset(descriptor) : offset;                           \
        uint64_t total_size = start >= 0 ? count_bytes(parts, count) : 0;                          \
        if (start >= 0) report_write(descriptor, start, start + total_size, true);                 \
        struct append append = {0};                                                                \
        if (total_size) append = start_write(descriptor, start, parts, count);                     \
        int previous_errno = errno, previous_descriptor = logged_descriptor;                       \
        errno = 0;                                                                                 \
        logged_descriptor = descriptor;                                                            \
        ssize_t result = append.is_fenced ? (ssize_t)total_size : call;                            \
        logged_descriptor = previous_descriptor;                                                   \
        int write_errno = errno;                                                                   \
        finish_append(append, descriptor, (uint64_t)result == total_size);                         \
        if (result > 0 && start >= 0 && offset == -1)                                              \
            log_sequential_write(descriptor, start, result);                                       \
        else if (result > 0 && start >= 0)                                                         \
            log_range(descriptor, start, start + result);                                          \
        if (result > 0) write_log.byte_count += result;                                            \
        write_log.active_count--;                                                                  \
        /* A stream returns the number of bytes that it has written before an error. */            \
        errno = write_errno;                                                                       \
        if (write_errno) check_failed_change(descriptor);                                          \
        else if (start >= 0 && (uint64_t)result < total_size) check_short_write(descriptor);       \
        errno = write_errno ?: previous_errno;                                                     \
        result;                                                                                    \
    })

static uint64_t count_bytes(const struct iovec *parts, int count) {
    uint64_t byte_count = 0;
    for (int index = 0; parts && index < count && count <= IOV_MAX; index++) byte_count += parts[index].iov_len;
    return byte_count;
}

#define SINGLE_PART(bytes, size) (&(struct iovec){(void *)(bytes), size})

#define WRAP_WRITE(name, parameters, arguments, offset, parts, count)                              \
    DEFINE(ssize_t, name, parameters) { return LOG_WRITE(file, offset, parts, count, NEXT(name) arguments); }

/* For a call that changes the bytes from `start` on, which the kernel does not count as written. */
#define WRAP_CHANGE(type, name, parameters, arguments, is_change, start)                           \
    DEFINE(type, name, parameters) {                                                               \
        write_log.active_count++;                                                                  \
        if (is_change) report_write(file, start, FILE_END, false);                                 \
        if (is_change) log_range(file, start, FILE_END);                                           \
        write_log.active_count--;                                                                  \
        invalidate_append_log(file);                                                               \
        type result = NEXT(name) arguments;                                                        \
        if (result < 0 && (is_change)) check_failed_change(file);                                  \
        /* A preallocation can ask for more than a disk that is not full has. */                   \
        else if (result < 0 && errno == ENOSPC) check_short_write(file);                           \
        return result;                                                                             \
    }

#define WRAP_OFFSET_CALLS(suffix)                                                                  \
    WRAP_WRITE(pwrite##suffix, (int file, void *bytes, size_t size, off_t offset),                 \
               (file, bytes, size, offset), offset, SINGLE_PART(bytes, size), 1)                   \
    WRAP_WRITE(pwritev##suffix, (int file, void *parts, int count, off_t offset),                  \
               (file, parts, count, offset), offset, parts, count)                                 \
    WRAP_CHANGE(int, ftruncate##suffix, (int file, off_t length), (file, length), true, length)    \
    WRAP_CHANGE(int, fallocate##suffix, (int file, int mode, off_t offset, off_t length),          \
                (file, mode, offset, length), mode & ~FALLOC_FL_KEEP_SIZE, offset)

static bool is_clone_request(unsigned request) {
    return request == FICLONE || request == FICLONERANGE;
}

/* clang-format off */
WRAP_WRITE(write, (int file, void *bytes, size_t size), (file, bytes, size), -1, SINGLE_PART(bytes, size), 1)
WRAP_WRITE(writev, (int file, void *parts, int count), (file, parts, count), -1, parts, count)
WRAP_OFFSET_CALLS()
WRAP_OFFSET_CALLS(64)
WRAP_CHANGE(ssize_t, splice, (int source, void *from, int file, void *to, size_t size, int flags),
            (source, from, file, to, size, flags), true, 0)
/* clang-format on */

DEFINE(int, ioctl, (int file, unsigned long request, void *argument)) {
    if (!is_clone_request(request)) return NEXT(ioctl)(file, request, argument);
    int result = call_for(CALLER_SYSCALL, SYS_ioctl, (long[6]){file, request, (long)argument});
    if (result < 0) check_failed_change(file);
    return result;
}

/* A write can end at any later time. respare itself submits polls. */
static void check_requests(long count, struct iocb *const *requests) {
    for (long index = 0; requests && index < count; index++)
        if (requests[index]->aio_lio_opcode == IOCB_CMD_PWRITE ||
            requests[index]->aio_lio_opcode == IOCB_CMD_PWRITEV)
            disable_write_log(), invalidate_append_log(requests[index]->aio_fildes);
}

/* libaio's entry point. */
DEFINE(int, io_submit, (void *context, long count, void *requests)) {
    check_requests(count, requests);
    long result = syscall(SYS_io_submit, context, count, requests);
    return result < 0 ? -errno : result;
}

typedef void *map_function(void *address, size_t size, int protection, int flags, int file,
                           off_t offset);
/* Null until the constructor has run. An allocator can map memory earlier, also within dlsym. */
static map_function *next_mmap;

/* Returns the access mode of the file that `mmap` maps, or -1. */
static int log_mapping(int flags, int file) {
    if (flags & MAP_ANONYMOUS) return -1;
    int access_mode = call_unstaged(SYS_fcntl, file, F_GETFL) & O_ACCMODE;
    /* `mprotect` and `mremap` can later make any part of the file writable. */
    if (flags & MAP_SHARED && access_mode == O_RDWR) {
        check_huge_page_mapping(file);
        invalidate_append_log(file);
        write_log.active_count++;
        log_range(file, 0, FILE_END);
        write_log.active_count--;
    }
    return access_mode;
}

__attribute__((noinline)) static bool is_working_copy(int file) {
    char path[PATH_MAX];
    read_descriptor_path(file, path);
    return strstr(path, STAGING_MARKER) != NULL;
}

DEFINE(void *, mmap, (void *address, size_t size, int protection, int flags, int file, off_t at)) {
    int access_mode = log_mapping(flags, file);
    void *result = next_mmap ? next_mmap(address, size, protection, flags, file, at)
                             : (void *)call_unstaged(SYS_mmap, address, size, protection, flags, file, at);
    if (result == MAP_FAILED && errno == EACCES) check_failed_change(file);
    if (result != MAP_FAILED && (access_mode == O_RDONLY || (access_mode == O_RDWR && is_working_copy(file))))
        record_read_only_mapping(result, size);
    return result;
}

DEFINE(void *, mmap64, (void *address, size_t size, int protection, int flags, int file, off_t at)) {
    return wrap_mmap(address, size, protection, flags, file, at);
}

void log_system_call(long number, const long *arguments) {
    enum { IO_URING_SETUP = 425 };
    bool is_change = number == SYS_ftruncate || number == SYS_splice ||
                     (number == SYS_fallocate && (int)arguments[1] & ~FALLOC_FL_KEEP_SIZE) ||
                     (number == SYS_ioctl && is_clone_request(arguments[1]));
    if (is_change) log_range(arguments[number == SYS_splice ? 2 : 0], 0, FILE_END);
    if (is_change || number == SYS_fallocate || number == SYS_pwritev2 || number == SYS_sendfile ||
        number == SYS_copy_file_range)
        invalidate_append_log(arguments[number == SYS_splice || number == SYS_copy_file_range ? 2 : 0]);
    if (number == SYS_fcntl && arguments[1] == F_SETFL) check_new_status_flags(arguments[0], arguments[2]);
    if (number == SYS_mmap) log_mapping(arguments[3], arguments[4]);
    if (number == SYS_truncate || number == SYS_clone) note_unlogged_writes();
#ifdef SYS_fork
    if (number == SYS_fork) note_unlogged_writes();
#endif
    if (number == SYS_io_submit) check_requests(arguments[1], (void *)arguments[2]);
    if (number == IO_URING_SETUP) disable_write_log();
}

int open_own_memory(void) { return call_unstaged(SYS_openat, AT_FDCWD, "/proc/self/mem", O_WRONLY | O_CLOEXEC); }

typedef ssize_t stream_function(FILE *stream, const void *bytes, ssize_t size);
static stream_function *next_stream_write;

static ssize_t write_stream(FILE *stream, const void *bytes, ssize_t size) {
    return LOG_WRITE(stream->_fileno, -1, SINGLE_PART(bytes, size), 1, next_stream_write(stream, bytes, size));
}

/* Streams make their calls through a read-only table of glibc. If this fails, their writes are noticed
 * like any other that is not logged. */
void replace_stream_function(void *function, void *replacement) {
    enum { TABLE_LENGTH = 21 };
    int memory = open_own_memory();
    for (int is_wide = 0; is_wide < 2; is_wide++) {
        void **table = dlsym(RTLD_NEXT, is_wide ? "_IO_wfile_jumps" : "_IO_file_jumps");
        for (int index = 0; table && function && index < TABLE_LENGTH; index++)
            if (table[index] == function) syscall(SYS_pwrite64, memory, &replacement, sizeof replacement, &table[index]);
    }
    syscall(SYS_close, memory);
}

__attribute__((constructor)) static void start_logging(void) {
    int saved_errno = errno;
#ifndef __x86_64__
    /* No filter traps the calls of inline code. */
    disable_write_log();
#endif
    next_mmap = dlsym(RTLD_NEXT, "mmap");
    /* A signal handler may be the first to write, and must not call dlsym. */
    (void)NEXT(write);
    next_stream_write = dlsym(RTLD_NEXT, "_IO_file_write");
    replace_stream_function(next_stream_write, write_stream);
    start_append_records();
    /* A child inherits descriptors. */
    pthread_atfork(note_unlogged_writes, NULL, NULL);
    announce_write_log(false);
    errno = saved_errno;
}
