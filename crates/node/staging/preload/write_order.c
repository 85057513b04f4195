/* Tells the agent between which two tickets this process writes to a working copy, and lets it save
 * the bytes that the process overwrites; see src/journal.rs. */
#include "forward.h"

#include <errno.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

enum { SLOT_COUNT = 256, MAX_OVERWRITE_COUNT = 256, MAX_OVERWRITTEN_BYTES = 4 << 20 };

/* Returns in nanoseconds how long a reading of the counter with `mode` is valid; see src/ticket_delay.rs. */
static uint64_t decode_delay(unsigned mode) {
    unsigned level = (mode & S_IXUSR ? 1 : 0) | (mode & S_IXGRP ? 2 : 0) | (mode & S_IXOTH ? 4 : 0);
    return level ? UINT64_C(1000000) << (level - 1) : 0;
}

/* The writes to one file since the last ticket. A slot that another file has taken costs a report. */
struct interval {
    uint64_t inode, counter_inode, ticket;
    /* The length of the file before these writes. */
    uint64_t length;
    uint64_t overwrite_count, overwritten_bytes;
    /* On CLOCK_MONOTONIC, when `ticket` was read, and for how many nanoseconds it is valid. */
    uint64_t read_time, delay;
};

static struct slot {
    atomic_flag is_locked;
    struct interval interval;
} slots[SLOT_COUNT];

/* Copies `source` to `target`, one of which is in `slot`, unless another thread or an interrupted
 * call holds the slot. */
static void copy_interval(struct slot *slot, struct interval *target, const struct interval *source) {
    if (atomic_flag_test_and_set(&slot->is_locked)) return;
    *target = *source;
    atomic_flag_clear(&slot->is_locked);
}

/* Replaces `path`, that of a working copy, with the path of its generation's ticket counter. */
static bool find_counter_path(char path[PATH_MAX]) {
    const char *generation = strstr(path, STAGING_MARKER), *staging = get_outside_flag_path();
    generation = generation ? strchr(generation + strlen(STAGING_MARKER), '/') : NULL;
    const char *end = generation ? strchr(generation + 1, '/') : NULL;
    if (!end || strncmp(end, "/files/", strlen("/files/")) != 0) return false;
    /* The flag is in the job's own staging directory, which is not that of every working copy. */
    const char *staging_end = strrchr(staging, '/') ?: staging;
    size_t staging_length = staging_end - staging, generation_length = end - generation;
    if (!staging_length || staging_length + generation_length + sizeof "/tickets" > PATH_MAX) return false;
    memmove(path + staging_length, generation, generation_length);
    memcpy(path, staging, staging_length);
    strcpy(path + staging_length + generation_length, "/tickets");
    return true;
}

/* Returns false unless `descriptor` is that of a working copy. Its buffer stays off the stack of a
 * caller that writes to something else. */
__attribute__((noinline)) static bool read_counter(int descriptor, struct statx *counter) {
    char path[PATH_MAX];
    read_descriptor_path(descriptor, path);
    if (!find_counter_path(path)) return false;
    int flags = AT_STATX_FORCE_SYNC, fields = STATX_MODE | STATX_INO | STATX_SIZE;
    return call_unstaged(SYS_statx, AT_FDCWD, path, flags, fields, counter) == 0;
}

static void report_change(int descriptor, uint64_t start, uint64_t end, bool can_append) {
    struct statx file, counter;
    /* The length is read first, so that it includes no write that follows a later ticket. */
    int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC, fields = STATX_TYPE | STATX_NLINK | STATX_INO | STATX_SIZE;
    if (call_unstaged(SYS_statx, descriptor, "", flags, fields, &file) != 0) return;
    if (!S_ISREG(file.stx_mode) || !file.stx_nlink) return;
    struct slot *slot = &slots[file.stx_ino % SLOT_COUNT];
    struct interval interval = {0};
    copy_interval(slot, &interval, &slot->interval);

    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    uint64_t now = time.tv_sec * UINT64_C(1000000000) + time.tv_nsec;
    bool is_first = interval.inode != file.stx_ino;
    if (is_first || now - interval.read_time >= interval.delay) {
        if (!read_counter(descriptor, &counter)) return;
        is_first |= interval.counter_inode != counter.stx_ino || interval.ticket != counter.stx_size;
        if (is_first)
            interval = (struct interval){file.stx_ino, counter.stx_ino, counter.stx_size, file.stx_size, 0, 0, 0, 0};
        interval.read_time = now;
        interval.delay = decode_delay(counter.stx_mode);
    }

    if (end > interval.length) end = interval.length;
    if (end > file.stx_size) end = file.stx_size;
    uint64_t length = start < end && interval.overwritten_bytes <= MAX_OVERWRITTEN_BYTES ? end - start : 0;
    if (length && can_append && call_unstaged(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) length = 0;
    if (length) {
        interval.overwritten_bytes += length;
        /* One report of a length that the agent cannot save ends the reports of this interval. */
        if (++interval.overwrite_count > MAX_OVERWRITE_COUNT || interval.overwritten_bytes > MAX_OVERWRITTEN_BYTES)
            length = interval.overwritten_bytes = UINT64_MAX;
    }
    if (is_first || length) send_write_report(descriptor, interval.ticket, is_first, interval.length, start, length);
    copy_interval(slot, &slot->interval, &interval);
}

void report_write(int descriptor, uint64_t start, uint64_t end, bool can_append) {
    int saved_errno = errno;
    if (has_agent()) report_change(descriptor, start, end, can_append);
    errno = saved_errno;
    wait_for_write_lease(descriptor);
}
