/* Replaces the `stat` family, and decides which device and inode numbers a program sees. Programs such
 * as libgfortran, HDF5 and SQLite recognize files by these numbers, but respare changes the kernel's:
 *
 * - Staging and publication copy files. The agent knows the numbers of each staged name (see
 *   src/identities.rs), and a descriptor keeps those with which it was opened.
 * - A restore opens another instance of each scratch file, and another host has other device numbers.
 *   Each file and device keeps its numbers, and no other one gets them. */
#include "identity.h"
#include "wrap.h"

#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

/* It is added to an inode or device number that the program knows for another file or device. */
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

/* A later descriptor is looked up by its path at each call. */
enum { MAX_DESCRIPTOR_COUNT = 1 << 16 };

/* By descriptor number. A record holds only while the descriptor has `kernel_id`. */
static struct descriptor_record {
    struct file_id kernel_id, shown_id;
    enum { RECORD_EMPTY, RECORD_UNSTAGED, RECORD_STAGED } state;
} records[MAX_DESCRIPTOR_COUNT];
static _Atomic int record_count;

_Atomic bool respare_staging_shows_kernel_ids;

/* This file alone is the library of a rank whose paths are not staged. */
__attribute__((weak)) long make_unstaged_call(long number, const long arguments[6]) {
    return syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4]);
}

__attribute__((weak)) int read_path_status(int at, text path, void *result, int flags, struct file_id *staged_id) {
    return (void)staged_id, call_unstaged(SYS_newfstatat, at, path, result, flags);
}

__attribute__((weak)) int read_descriptor_status(int descriptor, void *result) {
    return call_unstaged(SYS_fstat, descriptor, result);
}

__attribute__((weak)) int read_extended_status(int at, text path, int flags, unsigned mask, void *result,
                                               struct file_id *staged_id) {
    return (void)staged_id, call_unstaged(SYS_statx, at, path, flags, mask, result);
}

__attribute__((weak)) void find_working_copy(int descriptor, struct file_id *staged_id) {
    (void)descriptor, (void)staged_id;
}

__attribute__((weak)) text get_outside_flag_path(void) { return ""; }

/* What the kernel reports of a file. */
struct kernel_status {
    struct file_id id;
    unsigned mode, link_count;
    int64_t change_seconds;
};

static struct kernel_status convert_status(const struct stat *status) {
    return (struct kernel_status){{status->st_dev, status->st_ino}, status->st_mode, status->st_nlink, status->st_ctime};
}

static struct kernel_status inspect_descriptor(int descriptor) {
    struct stat status = {0};
    call_unstaged(SYS_fstat, descriptor, &status);
    return convert_status(&status);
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

/* Writes the path of `name` in the staging directory to a buffer of PATH_MAX bytes. */
static bool format_staging_path(char *path, text name) {
    text flag_path = get_outside_flag_path(), end = strrchr(flag_path, '/');
    if (!end || end - flag_path + strlen(name) + 2 > PATH_MAX) return false;
    return strcpy(mempcpy(path, flag_path, end + 1 - flag_path), name);
}

/* Returns whether the kernel has given a file the inode of one that a publication has replaced, and whose
 * name still shows it; see identity.rs of respare-publisher. */
__attribute__((noinline)) static bool has_reserved_inode(struct file_id id, int64_t change_seconds) {
    static _Atomic int64_t claim_seconds;
    char path[PATH_MAX], name[48];
    struct stat status;
    if (!claim_seconds && format_staging_path(path, "../job") &&
        call_unstaged(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0)
        claim_seconds = status.st_mtime;
    /* The margin is for the clock of another file server. */
    if (change_seconds < claim_seconds - 3600) return false;
    snprintf(name, sizeof name, "identities/inode-%lu", id.inode);
    if (!format_staging_path(path, name)) return false;
    long length = call_unstaged(SYS_readlinkat, AT_FDCWD, path, path, sizeof path - 1);
    for (char *end = path + length; end && end > path; end = strrchr(path, '/')) {
        *end = 0;
        if (call_unstaged(SYS_newfstatat, AT_FDCWD, path, &status, AT_SYMLINK_NOFOLLOW) == 0)
            return status.st_dev == id.device;
    }
    return false;
}

static uint64_t translate_device(uint64_t device) {
    struct translation *table = translations[restore_count % 2];
    if (!table) return device;
    const struct slot *slot = find_slot(table, (struct file_id){device, 0});
    if (slot->is_restored) return slot->shown_id.device;
    for (; slot->is_taken; slot = find_slot(table, (struct file_id){device, 0})) device += COLLISION_STEP;
    return device;
}

/* Returns the numbers of a file to which the agent has assigned none. */
static struct file_id translate_id(struct file_id id, int64_t change_seconds) {
    struct translation *table = translations[restore_count % 2];
    if (table && find_slot(table, id)->is_restored) return find_slot(table, id)->shown_id;
    if (id.inode && has_reserved_inode(id, change_seconds)) id.inode += COLLISION_STEP;
    id.device = translate_device(id.device);
    while (table && id.inode && find_slot(table, id)->is_taken) id.inode += COLLISION_STEP;
    return id;
}

static struct file_id compute_shown_id(struct kernel_status status, struct file_id staged_id) {
    if (staged_id.inode)
        return (struct file_id){translate_device(staged_id.device ?: status.id.device), staged_id.inode};
    bool is_on_disk = S_ISREG(status.mode) || S_ISDIR(status.mode) || S_ISLNK(status.mode);
    return translate_id(status.id, is_on_disk ? status.change_seconds : INT64_MIN);
}

/* Follows the descriptors to the files that a restore has opened for them. */
static void update_records(const struct inode_change *changes, size_t count) {
    for (struct descriptor_record *record = records; record < records + record_count; record++) {
        const struct inode_change *change = changes;
        if (record->state == RECORD_EMPTY) continue;
        while (change < changes + count && !is_same_id(change->old, record->kernel_id)) change++;
        if (change == changes + count || record->state == RECORD_UNSTAGED) record->state = RECORD_EMPTY;
        else record->kernel_id = change->new;
    }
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
        slot->shown_id = translate_id(change->old, INT64_MAX);
        add_slot(table, slot->shown_id)->is_taken = true;
    }
    update_records(changes, count);
    translations[++restore_count % 2] = table;
    return 0;
}

static bool has_record(int descriptor) { return descriptor >= 0 && descriptor < record_count; }

static void store_record(int descriptor, struct descriptor_record record) {
    if (descriptor >= MAX_DESCRIPTOR_COUNT) return;
    records[descriptor] = record;
    int count = record_count;
    while (count <= descriptor && !atomic_compare_exchange_weak(&record_count, &count, descriptor + 1)) continue;
}

/* The library for process images defines it. */
__attribute__((weak)) void respare_convert_process_file(int descriptor);

void keep_identity(int descriptor, bool is_staged, struct file_id staged_id) {
    drop_identity(descriptor);
    if (descriptor >= 0 && respare_convert_process_file) respare_convert_process_file(descriptor);
    if (descriptor < 0 || !is_staged || respare_staging_shows_kernel_ids) return;
    int saved_errno = errno;
    struct kernel_status status = inspect_descriptor(descriptor);
    /* The listing of the launch directory gets its numbers with the rest of its status. */
    if (staged_id.inode || !S_ISDIR(status.mode))
        store_record(descriptor, (struct descriptor_record){status.id, compute_shown_id(status, staged_id), RECORD_STAGED});
    errno = saved_errno;
}

bool is_staged_descriptor(int descriptor) {
    return has_record(descriptor) && records[descriptor].state == RECORD_STAGED &&
           is_same_id(records[descriptor].kernel_id, inspect_descriptor(descriptor).id);
}

void drop_identity(int descriptor) {
    if (has_record(descriptor)) records[descriptor].state = RECORD_EMPTY;
}

int copy_identity(int descriptor, int duplicate) {
    if (duplicate >= 0 && has_record(descriptor)) store_record(duplicate, records[descriptor]);
    else drop_identity(duplicate);
    return duplicate;
}

/* Finds the record of a descriptor of the staged file `kernel_id`. */
static const struct descriptor_record *find_record(struct file_id kernel_id) {
    for (const struct descriptor_record *record = records; record < records + record_count; record++)
        if (record->state == RECORD_STAGED && is_same_id(record->kernel_id, kernel_id) &&
            is_same_id(inspect_descriptor(record - records).id, kernel_id))
            return record;
    return NULL;
}

/* `status` is that of the listed directory if `descriptor` is a listing. */
static struct file_id find_descriptor_id(int descriptor, struct kernel_status status) {
    struct file_id staged_id = {0}, kernel_id = S_ISDIR(status.mode) ? inspect_descriptor(descriptor).id : status.id;
    const struct descriptor_record *record = has_record(descriptor) ? &records[descriptor] : NULL;
    if (record && record->state != RECORD_EMPTY && is_same_id(record->kernel_id, kernel_id))
        return record->state == RECORD_STAGED ? record->shown_id : compute_shown_id(status, staged_id);
    /* The process may have inherited the descriptor. */
    if (!(record = find_record(kernel_id)) && status.link_count) find_working_copy(descriptor, &staged_id);
    struct file_id shown_id = record ? record->shown_id : compute_shown_id(status, staged_id);
    bool is_staged = record || staged_id.inode;
    store_record(descriptor, (struct descriptor_record){kernel_id, shown_id, is_staged ? RECORD_STAGED : RECORD_UNSTAGED});
    return shown_id;
}

/* `descriptor` is negative if the call has a path. */
static struct file_id get_shown_id(int descriptor, struct kernel_status status, struct file_id staged_id) {
    if (respare_staging_shows_kernel_ids) return status.id;
    int saved_errno = errno;
    bool may_be_staged = !staged_id.inode && (S_ISREG(status.mode) || S_ISDIR(status.mode));
    /* A path such as /dev/fd/3 leads to a working copy without the agent. */
    const struct descriptor_record *record = may_be_staged && descriptor < 0 ? find_record(status.id) : NULL;
    struct file_id id = record                             ? record->shown_id
                        : may_be_staged && descriptor >= 0 ? find_descriptor_id(descriptor, status)
                                                           : compute_shown_id(status, staged_id);
    errno = saved_errno;
    return id;
}

uint64_t read_unstaged_inode(int at, text path) {
    int saved_errno = errno;
    struct stat status;
    bool is_present = call_unstaged(SYS_newfstatat, at, path, &status, AT_SYMLINK_NOFOLLOW) == 0;
    errno = saved_errno;
    return is_present ? get_shown_id(-1, convert_status(&status), (struct file_id){0}).inode : 0;
}

/* Returns the result of `call`, which may set `staged_id`, and repeats it if a restore has happened
 * meanwhile. After a success, it sets `shown_id` from the kernel's `status`, and evaluates `store`. */
#define RETURN_WITH_SHOWN_ID(call, descriptor, status, store)                                      \
    for (;;) {                                                                                     \
        unsigned first_count = restore_count;                                                      \
        struct file_id staged_id = {0};                                                            \
        if (call != 0) return -1;                                                                  \
        struct file_id shown_id = get_shown_id(descriptor, status, staged_id);                     \
        if (first_count == restore_count) return store, 0;                                         \
    }

#define RETURN_STATUS(call, descriptor)                                                            \
    RETURN_WITH_SHOWN_ID(call, descriptor, convert_status(result),                                 \
                         (result->st_dev = shown_id.device, result->st_ino = shown_id.inode))

static int select_descriptor(int at, text path) { return path && *path ? -1 : at; }

static int stat_at(int at, text path, struct stat *result, int flags) {
    if (at == AT_FDCWD && flags & AT_EMPTY_PATH && (!path || !*path)) path = ".";
    RETURN_STATUS(read_path_status(at, path, result, flags, &staged_id), select_descriptor(at, path));
}

static int stat_descriptor(int file, struct stat *result) { RETURN_STATUS(read_descriptor_status(file, result), file); }

int stat_target(text path, void *result) { return stat_at(AT_FDCWD, path, result, 0); }

int stat_link(text path, void *result) { return stat_at(AT_FDCWD, path, result, AT_SYMLINK_NOFOLLOW); }

DEFINE(int, statx, (int at, text path, int flags, unsigned mask, struct statx *result)) {
    if (mask & STATX_INO) mask |= STATX_TYPE | STATX_NLINK | STATX_CTIME;
    RETURN_WITH_SHOWN_ID(read_extended_status(at, path, flags, mask, result, &staged_id), select_descriptor(at, path),
                         ((struct kernel_status){{makedev(result->stx_dev_major, result->stx_dev_minor), result->stx_ino},
                                                 result->stx_mode, result->stx_nlink, result->stx_ctime.tv_sec}),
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
