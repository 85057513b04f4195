/* Replaces the `stat` family, and decides which device and inode numbers a program sees. respare
 * gives a file another inode in two cases, and programs recognize files by these numbers:
 *
 * - A restore opens another instance of each file that the job writes, which libgfortran, HDF5 and
 *   SQLite would take for another file. It keeps its numbers, and no other file gets them.
 * - Opening a published file gives its working copy, but tools such as cp require the numbers that
 *   `stat` has just shown. The copy has those while its descriptor is open. */
#include "identity.h"
#include "wrap.h"

#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

/* It is added to an inode number that a restored file had in an earlier generation. */
#define COLLISION_STEP (UINT64_C(1) << 56)

/* A hash table of the numbers that the kernel or the program has for a restored file. */
struct translation {
    size_t capacity;
    struct slot {
        struct file_id key, shown_id;
        /* Whether `key` is the kernel's id for `shown_id`, and whether the program has it for a file. */
        bool is_restored, is_taken;
    } slots[];
};

/* Restores use the two tables in turn. A suspended thread can still read any earlier one, so none is
 * unmapped. */
static struct translation *translations[2];
static _Atomic unsigned restore_count;

/* A race between threads can only make a tool see two identities. */
static struct {
    /* Of the last `stat` of a file that has no working copy. */
    uint64_t path_hash;
    struct file_id id;
    /* The open copy of such a file, or -1. */
    int descriptor;
    struct file_id original_id;
} identity = {.descriptor = -1};

/* This file alone is the library of a rank whose paths are not staged. */
__attribute__((weak)) int read_path_status(int at, text path, void *result, int flags) {
    return syscall(SYS_newfstatat, at, path, result, flags);
}

__attribute__((weak)) int read_descriptor_status(int descriptor, void *result) {
    return syscall(SYS_fstat, descriptor, result);
}

__attribute__((weak)) int read_extended_status(int at, text path, int flags, unsigned mask, void *result) {
    return syscall(SYS_statx, at, path, flags, mask, result);
}

static bool is_same_id(struct file_id first, struct file_id second) {
    return first.device == second.device && first.inode == second.inode;
}

/* Returns the slot of `id`, which is empty if the table lacks it. */
static struct slot *find_slot(struct translation *table, struct file_id id) {
    for (uint64_t index = (id.inode + id.device) * 0x9e3779b97f4a7c15 >> 32;; index++) {
        struct slot *slot = &table->slots[index % table->capacity];
        if (is_same_id(slot->key, id) || !(slot->is_restored || slot->is_taken)) return slot;
    }
}

static struct slot *add_slot(struct translation *table, struct file_id id) {
    struct slot *slot = find_slot(table, id);
    slot->key = id;
    return slot;
}

static struct file_id translate_id(struct file_id id) {
    struct translation *table = translations[restore_count % 2];
    if (!table) return id;
    const struct slot *slot = find_slot(table, id);
    if (slot->is_restored) return slot->shown_id;
    for (; slot->is_taken; slot = find_slot(table, id)) id.inode += COLLISION_STEP;
    return id;
}

int respare_apply_inode_changes(const struct inode_change *changes, size_t count) {
    struct translation *table = translations[(restore_count + 1) % 2];
    if (!table || table->capacity <= 3 * count) {
        size_t capacity = 4 * count + 1;
        table = mmap(NULL, sizeof *table + capacity * sizeof *table->slots, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (table == MAP_FAILED) return -1;
        table->capacity = capacity;
    }
    memset(table->slots, 0, table->capacity * sizeof *table->slots);
    for (const struct inode_change *change = changes; change < changes + count; change++) {
        struct slot *slot = add_slot(table, change->new);
        slot->is_restored = true;
        slot->shown_id = translate_id(change->old);
        add_slot(table, slot->shown_id)->is_taken = true;
    }
    translations[++restore_count % 2] = table;
    return 0;
}

/* FNV-1a. */
static uint64_t hash_path(text path) {
    uint64_t hash = 0xcbf29ce484222325;
    while (*path) hash = (hash ^ (unsigned char)*path++) * 0x100000001b3;
    return hash;
}

void record_identity(text path, text actual_path, unsigned mode, struct file_id id) {
    if (path == actual_path || !S_ISREG(mode)) return;
    identity.path_hash = strstr(actual_path, STAGING_MARKER) ? 0 : hash_path(path);
    identity.id = translate_id(id);
}

void keep_identity(text path, text actual_path, int descriptor) {
    drop_identity(descriptor);
    if (path == actual_path || descriptor < 0 || hash_path(path) != identity.path_hash) return;
    identity.path_hash = 0;
    if (strstr(actual_path, STAGING_MARKER) &&
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY) {
        identity.descriptor = descriptor;
        identity.original_id = identity.id;
    }
}

void drop_identity(int descriptor) {
    if (descriptor == identity.descriptor) identity.descriptor = -1;
}

static struct file_id get_shown_id(struct file_id id) {
    struct stat copy;
    bool is_copy = identity.descriptor >= 0 && syscall(SYS_fstat, identity.descriptor, &copy) == 0 &&
                   is_same_id(id, (struct file_id){copy.st_dev, copy.st_ino});
    return is_copy ? identity.original_id : translate_id(id);
}

/* Returns the result of `call`, and repeats it if a restore has happened meanwhile. After a success,
 * it sets `shown_id` from the kernel's `device` and `inode`, and evaluates `store`. */
#define RETURN_WITH_SHOWN_ID(call, device, inode, store)                                           \
    for (;;) {                                                                                     \
        unsigned first_count = restore_count;                                                      \
        if (call != 0) return -1;                                                                  \
        struct file_id shown_id = get_shown_id((struct file_id){device, inode});                   \
        if (first_count == restore_count) return store, 0;                                         \
    }

#define RETURN_STATUS(call)                                                                        \
    RETURN_WITH_SHOWN_ID(call, result->st_dev, result->st_ino,                                     \
                         (result->st_dev = shown_id.device, result->st_ino = shown_id.inode))

static int stat_at(int at, text path, struct stat *result, int flags) {
    RETURN_STATUS(read_path_status(at, path, result, flags));
}

static int stat_descriptor(int file, struct stat *result) { RETURN_STATUS(read_descriptor_status(file, result)); }

int stat_target(text path, void *result) { return stat_at(AT_FDCWD, path, result, 0); }

int stat_link(text path, void *result) { return stat_at(AT_FDCWD, path, result, AT_SYMLINK_NOFOLLOW); }

DEFINE(int, statx, (int at, text path, int flags, unsigned mask, struct statx *result)) {
    RETURN_WITH_SHOWN_ID(read_extended_status(at, path, flags, mask, result),
                         makedev(result->stx_dev_major, result->stx_dev_minor), result->stx_ino,
                         (result->stx_dev_major = major(shown_id.device),
                          result->stx_dev_minor = minor(shown_id.device), result->stx_ino = shown_id.inode));
}

/* Programs that were built with glibc before 2.33 call `versioned_name`, whose first argument
 * selects the same structure on all 64-bit systems. */
#define DEFINE_STAT(name, versioned_name, call, ...)                                               \
    DEFINE(int, name, (__VA_ARGS__)) { return call; }                                              \
    DEFINE(int, name##64, (__VA_ARGS__)) { return call; }                                          \
    DEFINE(int, versioned_name, (int version, __VA_ARGS__)) { return (void)version, call; }        \
    DEFINE(int, versioned_name##64, (int version, __VA_ARGS__)) { return (void)version, call; }

DEFINE_STAT(stat, __xstat, stat_target(path, result), text path, void *result)
DEFINE_STAT(lstat, __lxstat, stat_link(path, result), text path, void *result)
DEFINE_STAT(fstat, __fxstat, stat_descriptor(file, result), int file, void *result)
DEFINE_STAT(fstatat, __fxstatat, stat_at(at, path, result, flags), int at, text path, void *result, int flags)
