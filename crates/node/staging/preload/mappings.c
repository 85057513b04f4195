/* A mapping through a read-only descriptor keeps the original of a file that gets a working copy.
 * The agent checks the mappings that exist at a cut, and this has it check those that end earlier. */
#include "wrap.h"

#include <stdatomic.h>
#include <sys/syscall.h>

enum { RANGE_CAPACITY = 128 };

/* A start of 0 marks an unused entry. */
static struct {
    _Atomic uintptr_t start, end;
} ranges[RANGE_CAPACITY];
/* Includes the mappings that have found no entry. Those stay counted. */
static _Atomic unsigned range_count;
static atomic_bool has_overflowed;

void record_read_only_mapping(void *address, size_t size) {
    range_count++;
    for (int index = 0; index < RANGE_CAPACITY; index++)
        if (atomic_compare_exchange_strong(&ranges[index].start, &(uintptr_t){0}, (uintptr_t)address)) {
            ranges[index].end = (uintptr_t)address + size;
            return;
        }
    has_overflowed = true;
}

__attribute__((destructor)) void check_read_only_mappings(void) {
    if (range_count) check_mappings();
}

/* Returns whether a recorded mapping overlaps the range, and drops those that lie within it. */
static bool remove_ranges(uintptr_t start, uintptr_t end) {
    bool overlaps = has_overflowed;
    for (int index = 0; range_count && index < RANGE_CAPACITY; index++) {
        uintptr_t own_start = ranges[index].start, own_end = ranges[index].end;
        if (!own_start || own_start >= end || own_end <= start) continue;
        overlaps = true;
        if (own_start < start || own_end > end) continue;
        ranges[index].end = 0;
        ranges[index].start = 0;
        range_count--;
    }
    return overlaps;
}

/* Null until the constructor has run. An allocator can unmap memory earlier, also within dlsym. */
static int (*next_munmap)(void *address, size_t size);
static void (*next_exit)(int status);

__attribute__((constructor)) static void find_next_functions(void) {
    next_munmap = dlsym(RTLD_NEXT, "munmap");
    next_exit = dlsym(RTLD_NEXT, "_exit");
}

DEFINE(int, munmap, (void *address, size_t size)) {
    if (remove_ranges((uintptr_t)address, (uintptr_t)address + size)) check_mappings();
    return next_munmap ? next_munmap(address, size) : call_unstaged(SYS_munmap, address, size);
}

/* It runs no destructors. */
DEFINE(void, _exit, (int status)) {
    check_read_only_mappings();
    check_new_libraries();
    (next_exit ?: NEXT(_exit))(status);
}
