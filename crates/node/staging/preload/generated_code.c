/* Has the kernel trap the path lookups of memory that the program makes executable.
 *
 * Such code can change at any time, so these filters name ranges instead of sites. A child inherits them,
 * and has other code there: they therefore trap only calls that take a path, which glibc makes through
 * redirected entries. The number of filters is limited, so each range is larger than the earlier ones. */
#include "filter.h"
#include "wrap.h"

#ifdef __x86_64__

#include <errno.h>
#include <gnu/libc-version.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/shm.h>
#include <sys/syscall.h>

enum { RANGE_CAPACITY = 256, PAGE_SHIFT = 12, MAX_ALIGNMENT_SHIFT = 32, RANGES_PER_ALIGNMENT = 2 };

/* A lock could be held at a fork or a signal, so an entry is claimed first and counts once `end` is set. */
struct range_list {
    _Atomic unsigned count;
    struct range {
        _Atomic uint64_t start, end;
    } items[RANGE_CAPACITY];
};
static struct range_list exempt_ranges, trapped_ranges;

#define FOR_EACH_RANGE(range, list)                                                                \
    for (const struct range *range = (list)->items;                                                \
         range < (list)->items + (list)->count && range < (list)->items + RANGE_CAPACITY; range++)

/* Returns the end of a range that holds `address`, or 0. */
static uint64_t find_range_end(const struct range_list *list, uint64_t address) {
    FOR_EACH_RANGE(range, list)
        if (address < range->end && range->start <= address) return range->end;
    return 0;
}

static bool append_range(struct range_list *list, uint64_t start, uint64_t end) {
    unsigned index = list->count++;
    if (index >= RANGE_CAPACITY) return false;
    list->items[index].start = start;
    list->items[index].end = end;
    return true;
}

void record_exempt_code(uint64_t start, uint64_t end) {
    if (find_range_end(&exempt_ranges, start) < end) append_range(&exempt_ranges, start, end);
}

static void check_range_status(long status) {
    if (status < 0)
        refuse_process("cannot install the seccomp filter for the system calls of generated code: ",
                       strerror(-status), "; " UNSTAGED_REMEDY);
}

/* The filter sees the address that follows an instruction, and `end` can have another upper half. */
static void install_range_filter(uint64_t start, uint64_t end, enum trapped_calls calls) {
    check_range_status(install_site_filters((struct site[]){{start + 1, end - 1}, {end, end}}, 2, calls));
}

static void add_trapped_range(uint64_t start, uint64_t end) {
    /* An image must hold the range of each filter. */
    respare_staging_call_count++;
    install_range_filter(start, end, TRAP_PATH_CALLS);
    if (!append_range(&trapped_ranges, start, end)) check_range_status(-ENOMEM);
    respare_staging_call_count--;
}

/* Traps an aligned range that holds `address`, reaches `limit` if it can, and has no exempt code. Returns its end. */
static uint64_t trap_aligned_range(uint64_t address, uint64_t limit) {
    unsigned shift = PAGE_SHIFT + trapped_ranges.count / RANGES_PER_ALIGNMENT;
    uint64_t mask = (1ull << (shift < MAX_ALIGNMENT_SHIFT ? shift : MAX_ALIGNMENT_SHIFT)) - 1;
    uint64_t start = address & ~mask, end = (limit + mask) & ~mask;
    if (end > (address | UINT32_MAX)) end = (address | UINT32_MAX) + 1;
    FOR_EACH_RANGE(range, &exempt_ranges) {
        if (range->end <= address && range->end > start) start = range->end;
        if (range->start > address && range->start < end) end = range->start;
    }
    add_trapped_range(start, end);
    return end;
}

void trap_generated_code(uint64_t address, uint64_t size) {
    if (is_lower_half()) return;
    for (uint64_t limit = address + size; address < limit;)
        address = find_range_end(&trapped_ranges, address) ?: find_range_end(&exempt_ranges, address)
               ?: is_decided_by_first_filter(address) ? (address | UINT32_MAX) + 1 : trap_aligned_range(address, limit);
}

static bool overlaps_trapped_code(uint64_t address, uint64_t size) {
    FOR_EACH_RANGE(range, &trapped_ranges)
        if (address < range->end && range->start < address + size) return true;
    return false;
}

/* `mremap` does not tell the protection, so data that lies in a trapped range counts as code. */
static void trap_moved_code(uint64_t source, uint64_t source_size, uint64_t target, uint64_t target_size) {
    if (overlaps_trapped_code(source, source_size ?: 1)) trap_generated_code(target, target_size);
}

static void check_segment_flags(int flags) {
    if (flags & SHM_EXEC)
        refuse_process("calls shmat with SHM_EXEC, and the system calls of that code cannot be staged; use mmap, or ",
                       UNSTAGED_REMEDY, "");
}

long check_memory_call(long number, const long arguments[6], long result) {
    if (result == -1) return result;
    if (number == SYS_mremap) trap_moved_code(arguments[0], arguments[1], result, arguments[2]);
    else if (number == SYS_shmat) check_segment_flags(arguments[2]);
    else if (arguments[2] & PROT_EXEC) trap_generated_code(number == SYS_mmap ? result : arguments[0], arguments[1]);
    return result;
}

/* With an executable stack, glibc passes PROT_EXEC for every thread. */
int enter_mprotect(void *address, size_t size, int protection) {
    const long arguments[6] = {(long)address, size, protection};
    long result = call_kernel_directly(SYS_mprotect, arguments);
    bool is_internal = find_range_end(&exempt_ranges, (uintptr_t)__builtin_return_address(0));
    return is_internal ? result : check_memory_call(SYS_mprotect, arguments, result);
}

/* UCX and the library for images redirect the entries of the next two functions themselves. */
static void *(*next_mremap)(void *source, size_t source_size, size_t size, int flags, ...);

/* An allocator can call `mremap` earlier, also within dlsym. */
__attribute__((constructor)) static void find_next_mremap(void) { next_mremap = dlsym(RTLD_NEXT, "mremap"); }

DEFINE(void *, mremap, (void *source, size_t source_size, size_t size, int flags, void *target)) {
    const long arguments[6] = {(long)source, source_size, size, flags, flags & ~MREMAP_MAYMOVE ? (long)target : 0};
    long result = next_mremap ? (long)next_mremap(source, source_size, size, flags, arguments[4])
                              : make_unstaged_call(SYS_mremap, arguments);
    return (void *)check_memory_call(SYS_mremap, arguments, result);
}

DEFINE(void *, shmat, (int segment, const void *address, int flags)) {
    check_segment_flags(flags);
    return NEXT(shmat)(segment, address, flags);
}

void trap_libc_code(void) {
    uint64_t address = (uintptr_t)gnu_get_libc_version;
    if (is_lower_half() || find_range_end(&trapped_ranges, address)) return;
    FOR_EACH_RANGE(range, &exempt_ranges) {
        if (address < range->start || range->end <= address) continue;
        uint64_t boundary = (range->start | UINT32_MAX) + 1;
        if (boundary < range->end) add_trapped_range(boundary, range->end);
        return add_trapped_range(range->start, boundary < range->end ? boundary : range->end);
    }
}

void install_range_filters(enum trapped_calls calls) {
    FOR_EACH_RANGE(range, &trapped_ranges) install_range_filter(range->start, range->end, calls);
}

/* Without randomization, the next loader lies at the top of the mappings, where no process has other code.
 * The static `ldconfig` would lie there too, but is larger than the loader, so it gets the other layout. */
long select_address_layout(bool is_ldconfig) {
    long previous = CALL_KERNEL(SYS_personality, UINT32_MAX);
    if (is_ldconfig) CALL_KERNEL(SYS_personality, previous ^ ADDR_COMPAT_LAYOUT);
    else if (trapped_ranges.count) CALL_KERNEL(SYS_personality, previous | ADDR_NO_RANDOMIZE);
    return previous;
}

#endif
