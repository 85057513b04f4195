/* Has the kernel trap the inline reads of shared libraries and of executables with fixed addresses.
 *
 * A child inherits every filter, and its loader reads files before a handler exists, so no filter can
 * trap a range of addresses. These filters name single addresses instead: each one in a file's code that
 * follows the two bytes of `syscall`. Nothing is decoded, so no call is missed, and bytes that are no
 * instruction never trap.
 *
 * The first search runs during relocation, so it uses no function of glibc. */
#include "filter.h"
#include "wrap.h"

#ifdef __x86_64__

#include <emmintrin.h>
#include <errno.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <string.h>
#include <sys/syscall.h>

/* A mapping with more sites is mostly data, and is trapped as one range. */
enum { MAX_MAPPING_SITE_COUNT = 1024 };
/* All filters of a process may have 32,768 instructions, so later sites are trapped in growing ranges. */
enum { MAX_SITE_FILTER_COUNT = 192 };
enum { SITE_CAPACITY = 16384, MAPPING_CAPACITY = 4096, SYSCALL_LENGTH = 2 };

static struct site sites[SITE_CAPACITY];
static unsigned site_count, installed_site_count, site_filter_count;

/* The executable mappings of the last two searches, in the order of their addresses. */
static struct mapping_list {
    unsigned count;
    struct mapping {
        uint64_t start, end, offset, inode;
        bool is_readable, is_writable;
    } items[MAPPING_CAPACITY];
} mapping_lists[2];
static unsigned search_count;

static bool has_loader_hook;
/* The first failure, as a negated error number. */
static long first_error;

static void record_status(long status) {
    if (status < 0 && !first_error) first_error = status;
}

/* Reads a number, and skips the byte after it. */
static uint64_t parse_number(text *cursor, unsigned base) {
    for (uint64_t value = 0;;) {
        char digit = *(*cursor)++;
        if (digit >= '0' && digit <= '9') value = value * base + digit - '0';
        else if (digit >= 'a' && digit <= 'f') value = value * base + digit - 'a' + 10;
        else return value;
    }
}

static bool has_prefix(text string, text prefix) {
    while (*prefix && *string == *prefix) string++, prefix++;
    return !*prefix;
}

/* Returns whether `mapping` is part of `code`, which is the first mapping that has held `function`.
 * UCX later splits it with `mprotect`. */
static bool is_part_of(const struct mapping *mapping, struct mapping *code, const void *function) {
    if (!code->end && mapping->start <= (uintptr_t)function && (uintptr_t)function < mapping->end) *code = *mapping;
    return code->start <= mapping->start && mapping->end <= code->end;
}

/* The calls of glibc are staged by other means, and respare's own code must see the unstaged files. */
static bool is_exempt(const struct mapping *mapping, text path) {
    static struct mapping libc_code, own_code;
    text name = path;
    for (; *path; path++)
        if (*path == '/') name = path + 1;
    return is_part_of(mapping, &libc_code, gnu_get_libc_version) || is_part_of(mapping, &own_code, is_exempt) ||
           has_prefix(name, "ld-linux-x86-64.so") || has_prefix(name, "ld-2.") || has_prefix(name, "libpthread-2.") ||
           has_prefix(name, "libpthread.so") || has_prefix(name, "librespare.so") ||
           has_prefix(name, "memfd:respare-");
}

/* Parses a line of /proc/self/maps. */
static void add_mapping(struct mapping_list *list, text line) {
    struct mapping mapping;
    mapping.start = parse_number(&line, 16);
    mapping.end = parse_number(&line, 16);
    mapping.is_readable = line[0] == 'r';
    mapping.is_writable = line[1] == 'w';
    if (line[2] != 'x' || line[3] != 'p') return;
    line += sizeof "r-xp";
    mapping.offset = parse_number(&line, 16);
    while (*line++ != ' ') {}
    mapping.inode = parse_number(&line, 10);
    if (!mapping.inode || is_decided_by_first_filter(mapping.start)) return;
    if (is_exempt(&mapping, line)) return record_exempt_code(mapping.start, mapping.end);
    if (list->count == MAPPING_CAPACITY) return record_status(-ENOMEM);
    list->items[list->count++] = mapping;
}

static void read_mappings(struct mapping_list *list) {
    static char block[4096], line[PATH_MAX + 128];
    list->count = 0;
    /* An image cannot hold this descriptor. */
    respare_staging_call_count++;
    long file = CALL_KERNEL(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY | O_CLOEXEC), size = file;
    for (size_t length = 0; file >= 0 && (size = CALL_KERNEL(SYS_read, file, block, sizeof block)) > 0;)
        for (long index = 0; index < size; index++) {
            line[length] = block[index] == '\n' ? 0 : block[index];
            if (block[index] != '\n') length += length < sizeof line - 1;
            else add_mapping(list, line), length = 0;
        }
    record_status(size);
    if (file >= 0) CALL_KERNEL(SYS_close, file);
    respare_staging_call_count--;
}

static void add_site(uint64_t first, uint64_t last) {
    for (const struct site *site = sites; site < sites + installed_site_count; site++)
        if (site->first <= first && last <= site->last) return;
    if (site_count == SITE_CAPACITY) return record_status(-ENOMEM);
    sites[site_count++] = (struct site){first, last};
}

/* Returns one bit for each of the 64 bytes at `address` that equals `value`. */
static uint64_t match_bytes(uint64_t address, char value) {
    uint64_t matches = 0;
#pragma GCC unroll 4
    for (int index = 0; index < 4; index++)
        matches |= (uint64_t)_mm_movemask_epi8(_mm_cmpeq_epi8(((__m128i *)address)[index], _mm_set1_epi8(value)))
                   << 16 * index;
    return matches;
}

/* The filter sees the address that follows the instruction. */
static void search_mapping(const struct mapping *mapping) {
    if (mapping->is_writable) trap_generated_code(mapping->start, mapping->end - mapping->start);
    unsigned first_index = site_count;
    bool is_range = !mapping->is_readable;
    uint64_t previous_prefixes = 0;
    for (uint64_t block = mapping->start; block < mapping->end && !is_range; block += 64) {
        uint64_t prefixes = match_bytes(block, 0x0f);
        uint64_t matches = (prefixes << 1 | previous_prefixes >> 63) & match_bytes(block, 0x05);
        previous_prefixes = prefixes;
        for (; matches; matches &= matches - 1) {
            uint64_t address = block + __builtin_ctzll(matches) + 1;
            add_site(address, address);
            is_range = site_count - first_index > MAX_MAPPING_SITE_COUNT;
        }
    }
    if (!is_range) return;
    site_count = first_index;
    /* A site has one value in its upper 32 bits. */
    for (uint64_t first = mapping->start + SYSCALL_LENGTH; first <= mapping->end; first = (first | UINT32_MAX) + 1)
        add_site(first, mapping->end < (first | UINT32_MAX) ? mapping->end : first | UINT32_MAX);
}

/* Traps the sites of the mappings that are new since the last call. Returns whether it has found any. */
static bool trap_new_sites(void) {
    const struct mapping_list *previous = &mapping_lists[search_count % 2];
    struct mapping_list *current = &mapping_lists[++search_count % 2];
    read_mappings(current);
    const struct mapping *known = previous->items, *known_end = known + previous->count;
    for (const struct mapping *mapping = current->items; mapping < current->items + current->count; mapping++) {
        while (known < known_end && known->end < mapping->end) known++;
        if (known == known_end || known->start > mapping->start || known->inode != mapping->inode ||
            known->start - known->offset != mapping->start - mapping->offset)
            search_mapping(mapping);
    }
    unsigned first_index = installed_site_count;
    if (site_count > first_index && ++site_filter_count > MAX_SITE_FILTER_COUNT) {
        for (const struct site *site = sites + first_index; site < sites + site_count; site++)
            trap_generated_code(site->first - 1, site->last - site->first + 1);
        site_count = first_index;
        return true;
    }
    installed_site_count = site_count;
    record_status(install_site_filters(sites + first_index, site_count - first_index, TRAP_READING_CALLS));
    return site_count > first_index;
}

static void check_status(void) {
    if (first_error)
        refuse_process("cannot install the seccomp filter for the inline system calls of its libraries: ",
                       strerror(-first_error), "; " UNSTAGED_REMEDY);
}

/* Runs under the loader's lock, after it has mapped new objects and before their constructors. */
__attribute__((used)) static void handle_loader_event(void) {
    if (_r_debug.r_state != RT_CONSISTENT) return;
    int saved_errno = errno;
    trap_new_sites();
    check_status();
    errno = saved_errno;
}

/* The compiler of the loader may know that the replaced function changes no register. */
__attribute__((visibility("hidden"))) void enter_loader_hook(void);
__asm__(".pushsection .text; enter_loader_hook:\n"
        ".irp name, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rbp; push %\\name; .endr\n"
        "mov %rsp, %rbp; and $-16, %rsp; call handle_loader_event; mov %rbp, %rsp\n"
        ".irp name, rbp, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax; pop %\\name; .endr\n"
        "ret; .popsection");

/* Replaces the empty function that the loader calls for debuggers, together with its padding. */
static void install_loader_hook(void) {
    text code = (text)_r_debug.r_brk;
    if (has_loader_hook || !code || (uintptr_t)code % 16 != 0) return;
    if (has_prefix(code, "\xf3\x0f\x1e\xfa" /* endbr64 */)) code += 4;
    text padding = code + 1 + (*code == '\xf3');
    if (padding[-1] != '\xc3' || !(*padding == '\x66' || *padding == '\xcc' || has_prefix(padding, "\x0f\x1f"))) return;
    long memory = CALL_KERNEL(SYS_openat, AT_FDCWD, "/proc/self/mem", O_WRONLY | O_CLOEXEC);
    has_loader_hook = write_jump(memory, code, enter_loader_hook);
    CALL_KERNEL(SYS_close, memory);
}

void trap_initial_sites(void) {
    trap_new_sites();
    install_loader_hook();
}

void check_initial_sites(void) {
    /* An executable with its own copy of `_r_debug` has not filled it during this library's relocation. */
    if (!has_loader_hook) trap_initial_sites();
    check_status();
}

void check_loaded_sites(void) {
    if (has_loader_hook || !search_count) return;
    if (trap_new_sites())
        refuse_process("has loaded a library that may make inline system calls, and cannot patch the dynamic "
                       "loader to trap them; run it without a debugger, or ", UNSTAGED_REMEDY, "");
    check_status();
}

void restore_site_filters(void) {
    record_status(install_site_filters(sites, installed_site_count, TRAP_READING_CALLS));
    install_range_filters(TRAP_PATH_CALLS);
    if (traps_inline_writes && !has_write_filter()) record_status(install_write_filter());
    check_status();
}

/* The kernel is asked, because the child of `vfork` shares `traps_inline_writes` but not its filters. */
void trap_inline_writes(void) {
    if (is_lower_half() || has_write_filter()) return;
    respare_staging_call_count++;
    traps_inline_writes = true;
    record_status(install_site_filters(sites, installed_site_count, TRAP_WRITING_CALLS));
    install_range_filters(TRAP_WRITING_CALLS);
    record_status(install_write_filter());
    respare_staging_call_count--;
    check_status();
}

#endif
