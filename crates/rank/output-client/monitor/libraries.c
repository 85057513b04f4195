/* Observes the libraries whose reads and seeks do not correspond to system calls: libgfortran,
 * zlib and MPI-IO. */
#include "monitor.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

/* libgfortran. */

/* The start of the parameter block of every I/O statement. */
struct statement {
    uint32_t flags;
    int32_t unit;
};
enum { RESULT_MASK = 3, RESULT_END = 2, HAS_RECORD = 1 << 9, HAS_POSITION = 1 << 17 };
enum { HAS_INTERNAL_UNIT = 1 << 14 };

static struct fortran_unit *get_unit(int32_t number) {
    return &respare_input_monitor.units[(uint16_t)number];
}

DEFINE(void, _gfortran_st_read, (struct statement *statement)) {
    if (!(statement->flags & HAS_INTERNAL_UNIT)) {
        struct fortran_unit *unit = get_unit(statement->unit);
        if (statement->flags & (HAS_RECORD | HAS_POSITION)) unit->events |= EVENT_SEEK;
        add_read_event(&unit->events);
    }
    NEXT(_gfortran_st_read)(statement);
}

DEFINE(void, _gfortran_st_read_done, (struct statement *statement)) {
    NEXT(_gfortran_st_read_done)(statement);
    uint32_t result = statement->flags & RESULT_MASK;
    if (!(statement->flags & HAS_INTERNAL_UNIT) && (result == 0 || result == RESULT_END))
        get_unit(statement->unit)->is_after_end = result == RESULT_END;
}

DEFINE(void, _gfortran_st_rewind, (struct statement *statement)) {
    struct fortran_unit *unit = get_unit(statement->unit);
    *unit = (struct fortran_unit){.events = unit->events | EVENT_SEEK};
    NEXT(_gfortran_st_rewind)(statement);
}

DEFINE(void, _gfortran_st_backspace, (struct statement *statement)) {
    get_unit(statement->unit)->is_after_end = false;
    NEXT(_gfortran_st_backspace)(statement);
}

DEFINE(void, _gfortran_st_close, (struct statement *statement)) {
    *get_unit(statement->unit) = (struct fortran_unit){0};
    NEXT(_gfortran_st_close)(statement);
}

DEFINE(void, _gfortran_fseek_sub, (int *unit, void *offset, int *origin, int *status)) {
    if (*origin != SEEK_CUR) get_unit(*unit)->events |= EVENT_SEEK;
    NEXT(_gfortran_fseek_sub)(unit, offset, origin, status);
}

/* Returns the entry of the gzFile or MPI_File `handle`, or null. */
static struct descriptor *find_handle(const void *handle) {
    for (uint32_t number = 0; handle && number < respare_input_monitor.descriptor_count; number++)
        if (get_descriptor(number)->handle == handle) return get_descriptor(number);
    return NULL;
}

/* zlib. */

/* Finds the descriptor of `file` through the lseek that gzoffset makes. */
static void *note_gzip_open(void *file, const void *caller) {
    static void *caches[2];
    if (!file) return NULL;
    int64_t (*get_offset)(void *) = find_next_symbol("gzoffset64", caller, &caches[0]);
    int64_t (*tell)(void *) = find_next_symbol("gztell64", caller, &caches[1]);
    int saved_errno = errno;
    last_queried_descriptor = -1;
    get_offset(file);
    errno = saved_errno;
    struct descriptor *entry = get_descriptor(last_queried_descriptor);
    if (entry) entry->handle = file, entry->tell = tell, entry->library = LIBRARY_ZLIB;
    return file;
}

/* A read of data that is already decompressed shows only in the position. */
static void note_gzip_seek(void *file) {
    struct descriptor *entry = find_handle(file);
    if (!entry) return;
    if (entry->tell(file) != entry->observed_position) add_read_event(&entry->events);
    entry->events |= EVENT_SEEK;
}

#define WRAP_GZIP_OPEN(name, source_type)                                                          \
    DEFINE(void *, name, (source_type source, const char *mode)) {                                 \
        return note_gzip_open(NEXT(name)(source, mode), __builtin_return_address(0));              \
    }

#define WRAP_GZIP_SEEK(name)                                                                       \
    DEFINE(int64_t, name, (void *file, int64_t offset, int origin)) {                              \
        if (origin == SEEK_SET) note_gzip_seek(file);                                              \
        return NEXT(name)(file, offset, origin);                                                   \
    }

WRAP_GZIP_OPEN(gzopen, const char *)
WRAP_GZIP_OPEN(gzopen64, const char *)
WRAP_GZIP_OPEN(gzdopen, int)
WRAP_GZIP_SEEK(gzseek)
WRAP_GZIP_SEEK(gzseek64)

/* MPI-IO. Every argument is an int or a pointer in both families, so it is passed on as a word. */

typedef intptr_t word;
enum { MPI_SEEK_CURRENT = 602, MPI_MODE_APPEND = 128 };

static int64_t get_type_bytes(word type, const void *caller) {
    static void *cache;
    int (*get_size)(word, int *) = find_next_symbol("PMPI_Type_size", caller, &cache);
    int size = 0;
    get_size(type, &size);
    return size;
}

/* Assigns `file` to a new descriptor of `path`. ROMIO accepts a prefix such as "nfs:". */
static void note_mpi_open(const char *path, int mode, void *file) {
    struct stat expected, status;
    const char *separator = strchr(path, ':');
    if (find_handle(file)) return;
    if (stat(path, &expected) != 0 && (!separator || stat(separator + 1, &expected) != 0)) return;
    for (int number = respare_input_monitor.descriptor_count - 1; number >= 0; number--) {
        struct descriptor *entry = get_descriptor(number);
        if (entry->library != LIBRARY_NONE || fstat(number, &status) != 0 ||
            status.st_dev != expected.st_dev || status.st_ino != expected.st_ino ||
            (!entry->is_new && (fcntl(number, F_GETFL) & O_ACCMODE) != O_WRONLY))
            continue;
        *entry = (struct descriptor){.serial = entry->serial, .is_new = true, .handle = file,
                                     .library = LIBRARY_MPI, .element_bytes = 1};
        if (mode & MPI_MODE_APPEND)
            entry->individual_position = status.st_size, entry->events = EVENT_SEEK;
        __atomic_store_n(&respare_input_monitor.has_opened, true, __ATOMIC_RELEASE);
        return;
    }
}

static void note_mpi_seek(struct descriptor *entry, int64_t *position, int64_t offset, int origin) {
    *position = (origin == MPI_SEEK_CURRENT ? *position : 0) + offset * entry->element_bytes;
    if (origin != MPI_SEEK_CURRENT) entry->events |= EVENT_SEEK;
}

/* A profiling library's MPI function calls the PMPI function, which must not count again. */
static __thread bool is_in_mpi_call __attribute__((tls_model("initial-exec")));

/* Runs `note` after a successful call, with the entry of the handle `a` if there is one. */
#define WRAP_MPI_NAME(name, note)                                                                  \
    DEFINE(int, name, (word a, word b, word c, word d, word e, word f)) {                          \
        bool is_nested = is_in_mpi_call;                                                           \
        is_in_mpi_call = true;                                                                     \
        int result = NEXT(name)(a, b, c, d, e, f);                                                 \
        is_in_mpi_call = is_nested;                                                                \
        const void *caller __attribute__((unused)) = __builtin_return_address(0);                  \
        struct descriptor *entry __attribute__((unused)) = find_handle((void *)a);                 \
        if (result == 0 && !is_nested) { note; }                                                   \
        return result;                                                                             \
    }

/* The Fortran bindings call the PMPI names. */
#define WRAP_MPI(name, note)                                                                       \
    WRAP_MPI_NAME(MPI_File_##name, note) WRAP_MPI_NAME(PMPI_File_##name, note)

/* The arguments are the file, the buffer, the count and the type. A write depends on the pointer
 * as a read does, so it is the same event. */
#define NOTE_MPI_TRANSFER(position, count_type)                                                    \
    if (entry) {                                                                                   \
        entry->position += (count_type)c * get_type_bytes(d, caller);                              \
        add_read_event(&entry->events);                                                            \
    }

#define WRAP_MPI_TRANSFER(name, position)                                                          \
    WRAP_MPI(name, NOTE_MPI_TRANSFER(position, int))                                               \
    WRAP_MPI(name##_c, NOTE_MPI_TRANSFER(position, int64_t))

#define WRAP_MPI_TRANSFERS(verb)                                                                   \
    WRAP_MPI_TRANSFER(verb, individual_position)                                                   \
    WRAP_MPI_TRANSFER(verb##_all, individual_position)                                             \
    WRAP_MPI_TRANSFER(verb##_all_begin, individual_position)                                       \
    WRAP_MPI_TRANSFER(i##verb, individual_position)                                                \
    WRAP_MPI_TRANSFER(i##verb##_all, individual_position)                                          \
    WRAP_MPI_TRANSFER(verb##_shared, shared_position)                                              \
    WRAP_MPI_TRANSFER(i##verb##_shared, shared_position)                                           \
    WRAP_MPI_TRANSFER(verb##_ordered, shared_position)                                             \
    WRAP_MPI_TRANSFER(verb##_ordered_begin, shared_position)

WRAP_MPI(open, note_mpi_open((const char *)b, c, *(void **)e))
WRAP_MPI(seek, if (entry) note_mpi_seek(entry, &entry->individual_position, b, c))
WRAP_MPI(seek_shared, if (entry) note_mpi_seek(entry, &entry->shared_position, b, c))
WRAP_MPI(set_view, if (entry) {
    entry->view_displacement = b;
    entry->element_bytes = get_type_bytes(c, caller);
    entry->individual_position = entry->shared_position = 0;
    entry->events |= EVENT_SEEK;
})
WRAP_MPI_TRANSFERS(read)
WRAP_MPI_TRANSFERS(write)
