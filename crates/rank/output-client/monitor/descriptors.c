/* Observes glibc's descriptors and streams. The wrappers allocate nothing and take no lock. */
#include "monitor.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct monitor respare_input_monitor;
__thread int last_queried_descriptor;

typedef const char *text;

/* Looks `name` up in the library `path` and its dependencies, unless that finds this library. */
static void *find_symbol_in(text path, text name) {
    void *library = path && *path ? dlopen(path, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    void *symbol = library ? dlsym(library, name) : NULL;
    Dl_info found, own;
    bool is_foreign = symbol && dladdr(symbol, &found) && dladdr(find_symbol_in, &own) &&
                      found.dli_fbase != own.dli_fbase;
    if (library) dlclose(library);
    return is_foreign ? symbol : NULL;
}

/* RTLD_NEXT misses libraries that were loaded with RTLD_LOCAL, as Python's extensions are. Each
 * of those can have its own definition, so only a global one is stored in `cache`. */
void *find_next_symbol(text name, const void *caller, void **cache) {
    if (*cache) return *cache;
    int saved_errno = errno;
    void *symbol = *cache = dlsym(RTLD_NEXT, name);
    Dl_info module;
    if (!symbol && dladdr(caller, &module)) symbol = find_symbol_in(module.dli_fname, name);
    /* A tail call hides the calling library. */
    for (struct link_map *map = _r_debug.r_map; !symbol && map; map = map->l_next)
        symbol = find_symbol_in(map->l_name, name);
    if (!symbol) {
        fprintf(stderr, "respare: the program calls %s, which no loaded library defines\n", name);
        abort();
    }
    errno = saved_errno;
    return symbol;
}

static void reset_descriptor(struct descriptor *entry) {
    uint8_t closed_events = entry->is_guarded ? entry->events : entry->closed_events;
    *entry = (struct descriptor){.serial = entry->serial + 1, .closed_events = closed_events};
}

static void log_open(int number) {
    struct monitor *monitor = &respare_input_monitor;
    if (monitor->is_log_disabled || monitor->log_bytes > LOG_CAPACITY) return;
    char link[32], path[PATH_MAX];
    struct statx status;
    unsigned mask = STATX_TYPE | STATX_SIZE | STATX_MTIME;
    if (syscall(SYS_statx, number, "", AT_EMPTY_PATH, mask, &status) != 0 ||
        !S_ISREG(status.stx_mode))
        return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", number);
    long path_bytes = syscall(SYS_readlinkat, AT_FDCWD, link, path, sizeof path);
    if (path_bytes < 6 || !memcmp(path, "/proc/", 6) || !memcmp(path, "/sys/", 5)) return;
    uint64_t entry_bytes = sizeof(struct log_entry) + (path_bytes + 7) / 8 * 8;
    uint64_t offset = __atomic_fetch_add(&monitor->log_bytes, entry_bytes, __ATOMIC_RELAXED);
    if (offset + entry_bytes > LOG_CAPACITY) return;
    struct log_entry *entry = (struct log_entry *)&monitor->log[offset / 8];
    *entry = (struct log_entry){status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec, 0};
    memcpy(entry + 1, path, path_bytes);
    __atomic_store_n(&entry->path_bytes, path_bytes, __ATOMIC_RELEASE);
}

static int note_open(int number, bool is_readable) {
    struct monitor *monitor = &respare_input_monitor;
    struct descriptor *entry = get_descriptor(number);
    if (!entry) return number;
    reset_descriptor(entry);
    uint32_t count = monitor->descriptor_count;
    while (count <= (uint32_t)number &&
           !__atomic_compare_exchange_n(&monitor->descriptor_count, &count, number + 1, false,
                                        __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {}
    if (!is_readable) return number;
    int saved_errno = errno;
    log_open(number);
    errno = saved_errno;
    entry->is_new = true;
    __atomic_store_n(&monitor->has_opened, true, __ATOMIC_RELEASE);
    return number;
}

static FILE *note_stream(FILE *stream, text mode, const void *caller) {
    struct descriptor *entry =
        stream ? get_descriptor(note_open(stream->_fileno, mode[0] == 'r')) : NULL;
    if (entry) entry->opener = caller;
    return stream;
}

static void note_close(int number) {
    struct descriptor *entry = get_descriptor(number);
    if (entry) reset_descriptor(entry);
}

static inline void note_read(int number, struct last_read last_read) {
    struct descriptor *entry = get_descriptor(number);
    if (!entry || entry->library == LIBRARY_MPI) return;
    entry->last_read = last_read;
    add_read_event(&entry->events);
}

static void note_seek(int number, int64_t offset, int origin) {
    struct descriptor *entry = get_descriptor(number);
    if (origin == SEEK_CUR) last_queried_descriptor = number;
    if (!entry || origin == SEEK_CUR || entry->library == LIBRARY_MPI) return;
    entry->last_read = (struct last_read){0};
    if (!(entry->events & EVENT_SEEK)) entry->first_seek_offset = offset;
    entry->events |= EVENT_SEEK;
}

static bool is_read_open(int flags) {
    return (flags & O_ACCMODE) != O_WRONLY && !(flags & (O_TRUNC | O_DIRECTORY | O_PATH));
}

#define WRAP_OPEN(name, parameters, arguments)                                                     \
    DEFINE(int, name, parameters) {                                                                \
        va_list list;                                                                              \
        va_start(list, flags);                                                                     \
        int has_mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE;                        \
        mode_t mode = has_mode ? va_arg(list, mode_t) : 0;                                         \
        va_end(list);                                                                              \
        return note_open(NEXT(name) arguments, is_read_open(flags));                               \
    }

#define WRAP_CHECKED_OPEN(name, parameters, arguments)                                             \
    DEFINE(int, name, parameters) { return note_open(NEXT(name) arguments, is_read_open(flags)); }

#define WRAP_STREAM_OPEN(name, parameters, arguments)                                              \
    DEFINE(FILE *, name, parameters) {                                                             \
        return note_stream(NEXT(name) arguments, mode, __builtin_return_address(0));               \
    }

#define WRAP_CLOSE(name, parameters, arguments, number)                                            \
    DEFINE(int, name, parameters) {                                                                \
        note_close(number);                                                                        \
        return NEXT(name) arguments;                                                               \
    }

/* The call returns a count of items of `size` bytes. */
#define WRAP_READ(name, parameters, arguments, number, size)                                       \
    DEFINE(ssize_t, name, parameters) {                                                            \
        ssize_t result = NEXT(name) arguments;                                                     \
        const void *caller = __builtin_return_address(0);                                          \
        note_read(number, (struct last_read){buffer, caller, count * size, result * size});        \
        return result;                                                                             \
    }

#define WRAP_SEEK(type, name, parameters, arguments, number, offset, origin)                       \
    DEFINE(type, name, parameters) {                                                               \
        note_seek(number, offset, origin);                                                         \
        return NEXT(name) arguments;                                                               \
    }

/* clang-format off */
WRAP_OPEN(open, (text path, int flags, ...), (path, flags, mode))
WRAP_OPEN(open64, (text path, int flags, ...), (path, flags, mode))
WRAP_OPEN(openat, (int at, text path, int flags, ...), (at, path, flags, mode))
WRAP_OPEN(openat64, (int at, text path, int flags, ...), (at, path, flags, mode))
WRAP_CHECKED_OPEN(__open_2, (text path, int flags), (path, flags))
WRAP_CHECKED_OPEN(__open64_2, (text path, int flags), (path, flags))
WRAP_CHECKED_OPEN(__openat_2, (int at, text path, int flags), (at, path, flags))
WRAP_CHECKED_OPEN(__openat64_2, (int at, text path, int flags), (at, path, flags))
WRAP_STREAM_OPEN(fopen, (text path, text mode), (path, mode))
WRAP_STREAM_OPEN(fopen64, (text path, text mode), (path, mode))
WRAP_STREAM_OPEN(freopen, (text path, text mode, FILE *stream), (path, mode, stream))
WRAP_STREAM_OPEN(freopen64, (text path, text mode, FILE *stream), (path, mode, stream))
WRAP_STREAM_OPEN(popen, (text command, text mode), (command, mode))

WRAP_CLOSE(close, (int number), (number), number)
WRAP_CLOSE(fclose, (FILE *stream), (stream), stream->_fileno)
WRAP_CLOSE(pclose, (FILE *stream), (stream), stream->_fileno)

WRAP_READ(read, (int number, void *buffer, size_t count), (number, buffer, count), number, 1)
WRAP_READ(__read_chk, (int number, void *buffer, size_t count, size_t limit),
          (number, buffer, count, limit), number, 1)
WRAP_READ(fread, (void *buffer, size_t size, size_t count, FILE *stream),
          (buffer, size, count, stream), stream->_fileno, size)
WRAP_READ(__fread_chk, (void *buffer, size_t limit, size_t size, size_t count, FILE *stream),
          (buffer, limit, size, count, stream), stream->_fileno, size)

WRAP_SEEK(off_t, lseek, (int number, off_t offset, int origin), (number, offset, origin),
          number, offset, origin)
WRAP_SEEK(off_t, lseek64, (int number, off_t offset, int origin), (number, offset, origin),
          number, offset, origin)
WRAP_SEEK(int, fseek, (FILE *stream, long offset, int origin), (stream, offset, origin),
          stream->_fileno, offset, origin)
WRAP_SEEK(int, fseeko, (FILE *stream, off_t offset, int origin), (stream, offset, origin),
          stream->_fileno, offset, origin)
WRAP_SEEK(int, fseeko64, (FILE *stream, off_t offset, int origin), (stream, offset, origin),
          stream->_fileno, offset, origin)
WRAP_SEEK(int, fsetpos, (FILE *stream, void *position), (stream, position),
          stream->_fileno, -1, SEEK_SET)
WRAP_SEEK(int, fsetpos64, (FILE *stream, void *position), (stream, position),
          stream->_fileno, -1, SEEK_SET)
WRAP_SEEK(void, rewind, (FILE *stream), (stream), stream->_fileno, 0, SEEK_SET)
/* clang-format on */
