/* Builds the filter. It traps a call that changes a path, or that changes an open file without being
 * counted as written bytes, unless the call carries PASS_MARK in the unused half of an argument.
 * It also traps the reads that the code of a position-independent executable makes inline.
 * No rule depends on the addresses of one process, since children inherit the filter. The reads of
 * other code are trapped by further filters, for the addresses that call_sites.c and generated_code.c find. */
#include "filter.h"

#ifdef __x86_64__

#include <errno.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#define PASS_MARK 0x9e5ba7e1u
/* The upper 32 bits of `WINDOW` in respare-image-abi are 1 << WINDOW_SHIFT and up to twice that. */
enum { WINDOW_SHIFT = 11 };
/* A ring of io_uring opens and renames files without system calls. Numbers from `setxattrat` on
 * include calls that change files, and any that a later kernel adds. All fail as on Linux 4.18. */
enum { IO_URING_SETUP_NUMBER = 425, FIRST_UNKNOWN_NUMBER = 463 };
/* SECCOMP_FILTER_FLAG_SPEC_ALLOW. Without it, kernels before 5.16 slow down all computation. */
enum { KEEP_SPECULATION_FLAG = 4 };

/* Matches if `(arguments[index] & mask) == value`, or with `is_negated` if not. */
static const struct rule {
    uint32_t number, index, mask, value;
    bool is_negated;
} RULES[] = {
    /* clang-format off */
#define ALWAYS(call) {.number = call}
    {SYS_mmap, 3, MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED, false},
    {SYS_open, 1, O_ACCMODE | O_CREAT | O_TRUNC, O_RDONLY, true},
    {SYS_openat, 2, O_ACCMODE | O_CREAT | O_TRUNC, O_RDONLY, true},
    {SYS_fallocate, 1, ~FALLOC_FL_KEEP_SIZE, 0, true},
    {SYS_ioctl, 1, ~0u, FICLONE, false},
    {SYS_ioctl, 1, ~0u, FICLONERANGE, false},
    {SYS_prctl, 0, ~0u, PR_SET_SECCOMP, false},
    ALWAYS(SYS_seccomp), ALWAYS(SYS_fork),
    ALWAYS(SYS_ftruncate), ALWAYS(SYS_splice), ALWAYS(SYS_io_submit),
    ALWAYS(OPENAT2_NUMBER), ALWAYS(SYS_creat), ALWAYS(SYS_truncate),
    ALWAYS(SYS_mknod), ALWAYS(SYS_mknodat), ALWAYS(SYS_mkdir), ALWAYS(SYS_mkdirat),
    ALWAYS(SYS_rmdir), ALWAYS(SYS_unlink), ALWAYS(SYS_unlinkat),
    ALWAYS(SYS_rename), ALWAYS(SYS_renameat), ALWAYS(SYS_renameat2),
    ALWAYS(SYS_link), ALWAYS(SYS_linkat), ALWAYS(SYS_symlink), ALWAYS(SYS_symlinkat),
    ALWAYS(SYS_chmod), ALWAYS(SYS_fchmod), ALWAYS(SYS_fchmodat), ALWAYS(FCHMODAT2_NUMBER),
    ALWAYS(SYS_chown), ALWAYS(SYS_lchown), ALWAYS(SYS_fchown), ALWAYS(SYS_fchownat),
    ALWAYS(SYS_utime), ALWAYS(SYS_utimes), ALWAYS(SYS_futimesat), ALWAYS(SYS_utimensat),
    ALWAYS(SYS_setxattr), ALWAYS(SYS_lsetxattr), ALWAYS(SYS_fsetxattr),
    ALWAYS(SYS_removexattr), ALWAYS(SYS_lremovexattr), ALWAYS(SYS_fremovexattr),
    /* clang-format on */
};
enum { RULE_COUNT = sizeof RULES / sizeof *RULES, MAX_RULE_LENGTH = 5, MAX_OTHER_LENGTH = 160 };

/* The calls that are trapped only in inline code: those that look up a path, `close`, at which a reader
 * is checked, and `rt_sigaction`, whose mask must not hold SIGSYS. */
static const uint32_t READING_CALLS[] = {
    /* clang-format off */
    SYS_open, SYS_openat, SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx, SYS_statfs,
    SYS_access, SYS_faccessat, FACCESSAT2_NUMBER, SYS_readlink, SYS_readlinkat,
    SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr,
    SYS_chdir, SYS_execve, SYS_execveat, SYS_inotify_add_watch, SYS_name_to_handle_at, SYS_getcwd,
    SYS_close, SYS_rt_sigaction,
    /* clang-format on */
};
/* The calls of the last line concern no path. */
enum { READING_CALL_COUNT = sizeof READING_CALLS / sizeof *READING_CALLS, PATH_CALL_COUNT = READING_CALL_COUNT - 2 };
/* Inline code makes these unseen until `trap_inline_writes` is called. */
static const uint32_t WRITING_CALLS[] = {SYS_write,    SYS_writev,   SYS_pwrite64,       SYS_pwritev,
                                         SYS_pwritev2, SYS_sendfile, SYS_copy_file_range};
enum { WRITING_CALL_COUNT = sizeof WRITING_CALLS / sizeof *WRITING_CALLS };
/* The write filter makes a write to this invalid descriptor succeed. */
enum { PROBE_DESCRIPTOR = -FILTER_SIGNAL_CODE };

_Atomic bool traps_inline_writes;

/* The upper 32 bits of the addresses at which the kernel loads a position-independent executable that
 * has a loader: from ELF_ET_DYN_BASE on, with up to 32 random bits of the page number. Its code runs
 * only after the handler is installed. The loader, libc and static executables lie elsewhere. */
enum { EXECUTABLE_START = 0x5555, EXECUTABLE_END = 0x6556 };

/* Clears the registers afterwards, so that no later call carries the mark by accident. */
static long call_kernel(long number, const long arguments[6]) {
    register long fourth __asm__("r10") = arguments[3], fifth __asm__("r8") = arguments[4],
                         sixth __asm__("r9") = arguments[5];
    __asm__ volatile("syscall; xor %%r8d, %%r8d; xor %%r9d, %%r9d"
                     : "+a"(number), "+r"(fifth), "+r"(sixth)
                     : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth)
                     : "rcx", "r11", "memory", "cc");
    return number;
}

/* The kernel reads at most 32 bits of the descriptor of `mmap`, and of the sixth argument of the
 * other filtered calls. */
long call_through_filter(long number, const long arguments[6]) {
    long marked[6] = {arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]};
    long *argument = &marked[number == SYS_mmap ? 4 : 5];
    *argument = (uint64_t)PASS_MARK << 32 | (uint32_t)*argument;
    return call_kernel(number, marked);
}

/* With randomized addresses there are no images, and any library can lie in the window. */
static bool has_fixed_addresses(void) {
    return call_kernel(SYS_personality, (long[6]){UINT32_MAX}) & ADDR_NO_RANDOMIZE;
}

static bool is_in_window(uint64_t address) { return address >> 32 >> WINDOW_SHIFT == 1 && has_fixed_addresses(); }

bool is_decided_by_first_filter(uint64_t address) {
    return (address >> 32 >= EXECUTABLE_START && address >> 32 < EXECUTABLE_END) || is_in_window(address);
}

bool is_lower_half(void) {
    static enum { UNKNOWN, UPPER, LOWER } half;
    if (half == UNKNOWN) half = is_in_window((uintptr_t)RULES) ? LOWER : UPPER;
    return half == LOWER;
}

bool is_filtered_call(long number) {
    for (const struct rule *rule = RULES; rule < RULES + RULE_COUNT; rule++)
        if (rule->number == number) return !is_lower_half();
    for (int index = 0; index < PATH_CALL_COUNT; index++)
        if (READING_CALLS[index] == number) return !is_lower_half();
    for (int index = 0; traps_inline_writes && index < WRITING_CALL_COUNT; index++)
        if (WRITING_CALLS[index] == number) return true;
    return false;
}

#define EMIT(code, value) (*end++ = (struct sock_filter)BPF_STMT(code, value))
#define LOAD(offset) EMIT(BPF_LD | BPF_W | BPF_ABS, offset)
#define RETURN(action) EMIT(BPF_RET | BPF_K, action)
/* Skips `true_count` or `false_count` instructions. */
#define BRANCH(test, value, true_count, false_count)                                               \
    (*end++ = (struct sock_filter)BPF_JUMP(BPF_JMP | (test) | BPF_K, value, true_count, false_count))
#define NUMBER_OFFSET offsetof(struct seccomp_data, nr)
#define ADDRESS_OFFSET offsetof(struct seccomp_data, instruction_pointer)
#define LOW_OFFSET(index) (offsetof(struct seccomp_data, args) + 8 * (index))
#define HIGH_OFFSET(index) (LOW_OFFSET(index) + 4)

/* Makes a change of the action of SIGSYS succeed without effect. A trap would kill the child of
 * `posix_spawn`, which resets all handlers while it blocks all signals. */
static struct sock_filter *emit_action_rule(struct sock_filter *end) {
    BRANCH(BPF_JEQ, SYS_rt_sigaction, 0, 10);
    LOAD(LOW_OFFSET(0));
    BRANCH(BPF_JEQ, SIGSYS, 0, 7);
    LOAD(HIGH_OFFSET(5));
    BRANCH(BPF_JEQ, PASS_MARK, 5, 0);
    LOAD(LOW_OFFSET(1));
    BRANCH(BPF_JEQ, 0, 0, 2);
    LOAD(HIGH_OFFSET(1));
    BRANCH(BPF_JEQ, 0, 1, 0);
    RETURN(SECCOMP_RET_ERRNO);
    LOAD(NUMBER_OFFSET);
    return end;
}

/* Keeps the lower half from moving the application's heap. The `sbrk` of UCX 1.13 makes the system
 * call inline; `malloc` then falls back to `mmap`. An address of 0 only queries the end of the heap. */
static struct sock_filter *emit_heap_rule(struct sock_filter *end) {
    BRANCH(BPF_JEQ, SYS_brk, 0, 9);
    LOAD(ADDRESS_OFFSET + 4);
    EMIT(BPF_ALU | BPF_RSH | BPF_K, WINDOW_SHIFT);
    BRANCH(BPF_JEQ, 1, 0, 5);
    LOAD(LOW_OFFSET(0));
    BRANCH(BPF_JEQ, 0, 0, 2);
    LOAD(HIGH_OFFSET(0));
    BRANCH(BPF_JEQ, 0, 1, 0);
    RETURN(SECCOMP_RET_ERRNO | ENOMEM);
    RETURN(SECCOMP_RET_ALLOW);
    return end;
}

/* Traps the call if the executable's own code makes it, and allows it otherwise. */
enum { EXECUTABLE_DECISION_LENGTH = 5 };
static struct sock_filter *emit_executable_decision(struct sock_filter *end) {
    LOAD(ADDRESS_OFFSET + 4);
    BRANCH(BPF_JGE, EXECUTABLE_START, 0, 2);
    BRANCH(BPF_JGE, EXECUTABLE_END, 1, 0);
    RETURN(SECCOMP_RET_TRAP | FILTER_SIGNAL_CODE);
    RETURN(SECCOMP_RET_ALLOW);
    return end;
}

/* Allows a call, unless inline code must not make it unseen. Go and LeakSanitizer block SIGSYS inline,
 * a read-only shared mapping can become writable, and executable memory can hold inline calls.
 * The child of a `clone` that acts as `fork` writes without its parent's log. */
enum { CLONE_TEST_LENGTH = 6, READING_TEST_LENGTH = CLONE_TEST_LENGTH + READING_CALL_COUNT + 12 };
static struct sock_filter *emit_reading_test(struct sock_filter *end) {
    BRANCH(BPF_JEQ, SYS_clone, 0, CLONE_TEST_LENGTH - 1);
    LOAD(LOW_OFFSET(0));
    BRANCH(BPF_JSET, CLONE_VM | CLONE_SETTLS, 2, 0);
    LOAD(LOW_OFFSET(1));
    BRANCH(BPF_JEQ, 0, READING_TEST_LENGTH - CLONE_TEST_LENGTH + 1, 0);
    RETURN(SECCOMP_RET_ALLOW);
    for (int index = 0; index < READING_CALL_COUNT; index++)
        BRANCH(BPF_JEQ, READING_CALLS[index], READING_TEST_LENGTH - CLONE_TEST_LENGTH - index - 1, 0);
    BRANCH(BPF_JEQ, SYS_rt_sigprocmask, 0, 2);
    LOAD(LOW_OFFSET(0));
    BRANCH(BPF_JEQ, SIG_UNBLOCK, 8, 9);
    BRANCH(BPF_JEQ, SYS_mprotect, 5, 0);
    BRANCH(BPF_JEQ, SYS_pkey_mprotect, 4, 0);
    BRANCH(BPF_JEQ, SYS_mmap, 0, 5);
    LOAD(LOW_OFFSET(3));
    EMIT(BPF_ALU | BPF_AND | BPF_K, MAP_SHARED | MAP_ANONYMOUS);
    BRANCH(BPF_JEQ, MAP_SHARED, 3, 0);
    LOAD(LOW_OFFSET(2));
    BRANCH(BPF_JSET, PROT_EXEC, 1, 0);
    RETURN(SECCOMP_RET_ALLOW);
    return end;
}

/* Allows a call, unless it looks up a path. */
static struct sock_filter *emit_path_test(struct sock_filter *end) {
    for (int index = 0; index < PATH_CALL_COUNT; index++)
        BRANCH(BPF_JEQ, READING_CALLS[index], PATH_CALL_COUNT - index, 0);
    RETURN(SECCOMP_RET_ALLOW);
    return end;
}

/* Allows a call, unless it is one of `calls`, or a write that must be trapped. */
static struct sock_filter *emit_call_test(struct sock_filter *end, enum trapped_calls calls) {
    struct sock_filter *write_tests = end;
    int write_test_count = traps_inline_writes ? WRITING_CALL_COUNT : 0;
    for (int index = 0; index < write_test_count; index++) BRANCH(BPF_JEQ, WRITING_CALLS[index], 0, 0);
    if (calls == TRAP_WRITING_CALLS) RETURN(SECCOMP_RET_ALLOW);
    else end = calls == TRAP_PATH_CALLS ? emit_path_test(end) : emit_reading_test(end);
    for (struct sock_filter *test = write_tests; test < write_tests + write_test_count; test++) test->jt = end - test - 1;
    return end;
}

/* Allows a call that carries PASS_MARK. */
static struct sock_filter *emit_mark_test(struct sock_filter *end) {
    LOAD(NUMBER_OFFSET);
    BRANCH(BPF_JEQ, SYS_mmap, 0, 2);
    LOAD(HIGH_OFFSET(4));
    EMIT(BPF_JMP | BPF_JA, 1);
    LOAD(HIGH_OFFSET(5));
    BRANCH(BPF_JEQ, PASS_MARK, 0, 1);
    RETURN(SECCOMP_RET_ALLOW);
    return end;
}

/* Decides a call that has matched a rule. The static `ldconfig -p` makes a read-only mapping. */
static struct sock_filter *emit_decision(struct sock_filter *end) {
    LOAD(NUMBER_OFFSET);
    BRANCH(BPF_JEQ, SYS_mmap, 0, 2 + EXECUTABLE_DECISION_LENGTH);
    LOAD(LOW_OFFSET(2));
    BRANCH(BPF_JSET, PROT_WRITE, EXECUTABLE_DECISION_LENGTH, 0);
    end = emit_mark_test(emit_executable_decision(end));
    if (has_fixed_addresses()) {
        LOAD(ADDRESS_OFFSET + 4);
        EMIT(BPF_ALU | BPF_RSH | BPF_K, WINDOW_SHIFT);
        BRANCH(BPF_JEQ, 1, 0, 1);
        RETURN(SECCOMP_RET_ALLOW);
    }
    RETURN(SECCOMP_RET_TRAP | FILTER_SIGNAL_CODE);
    return end;
}

/* A call without a rule reads only its number, so kernels from 5.11 on skip the filter for it. */
static struct sock_filter *emit_program(struct sock_filter *end) {
    LOAD(offsetof(struct seccomp_data, arch));
    BRANCH(BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0);
    RETURN(SECCOMP_RET_TRAP | FILTER_SIGNAL_CODE);
    LOAD(NUMBER_OFFSET);
    BRANCH(BPF_JGE, FIRST_UNKNOWN_NUMBER, 1, 0);
    BRANCH(BPF_JEQ, IO_URING_SETUP_NUMBER, 0, 1);
    RETURN(SECCOMP_RET_ERRNO | ENOSYS);
    end = emit_action_rule(end);
    if (has_fixed_addresses()) end = emit_heap_rule(end);
    struct sock_filter *decision = end + 1;
    for (const struct rule *rule = RULES; rule < RULES + RULE_COUNT; rule++)
        decision += rule->mask ? MAX_RULE_LENGTH : 1;
    for (const struct rule *rule = RULES; rule < RULES + RULE_COUNT; rule++) {
        if (!rule->mask) {
            uint8_t distance = decision - end - 1;
            BRANCH(BPF_JEQ, rule->number, distance, 0);
            continue;
        }
        BRANCH(BPF_JEQ, rule->number, 0, 4);
        LOAD(LOW_OFFSET(rule->index));
        EMIT(BPF_ALU | BPF_AND | BPF_K, rule->mask);
        uint8_t distance = decision - end - 1;
        BRANCH(BPF_JEQ, rule->value, rule->is_negated ? 0 : distance, rule->is_negated ? distance : 0);
        LOAD(NUMBER_OFFSET);
    }
    EMIT(BPF_JMP | BPF_JA, 1);
    /* The rules jump to this instruction. */
    EMIT(BPF_JMP | BPF_JA, READING_TEST_LENGTH + EXECUTABLE_DECISION_LENGTH);
    return emit_decision(emit_executable_decision(emit_reading_test(end)));
}

_Static_assert(RULE_COUNT * MAX_RULE_LENGTH <= UINT8_MAX, "a conditional jump must reach the decision");

long install_filter(void) {
    /* Only an inherited filter makes this call with an invalid pointer succeed. */
    if (call_kernel(SYS_rt_sigaction, (long[6]){SIGSYS, 1, 0, sizeof(uint64_t)}) == 0) {
        traps_inline_writes = has_write_filter();
        return 0;
    }
    struct sock_filter instructions[RULE_COUNT * MAX_RULE_LENGTH + MAX_OTHER_LENGTH];
    struct sock_fprog program = {emit_program(instructions) - instructions, instructions};
    return call_kernel(SYS_prctl, (long[6]){PR_SET_NO_NEW_PRIVS, 1})
        ?: call_kernel(SYS_seccomp, (long[6]){SECCOMP_SET_MODE_FILTER, KEEP_SPECULATION_FLAG, (long)&program});
}

/* Installs the filter from `instructions` up to `end` for all threads. */
static long add_filter(struct sock_filter *instructions, const struct sock_filter *end) {
    struct sock_fprog program = {end - instructions, instructions};
    long status = call_through_filter(SYS_seccomp, (long[6]){SECCOMP_SET_MODE_FILTER,
                                      SECCOMP_FILTER_FLAG_TSYNC | KEEP_SPECULATION_FLAG, (long)&program});
    /* A positive status is a thread that has a filter of its own. */
    return status > 0 ? -EBUSY : status;
}

bool has_write_filter(void) { return call_through_filter(SYS_writev, (long[6]){PROBE_DESCRIPTOR}) == 0; }

long install_write_filter(void) {
    enum { MAX_LENGTH = 32 };
    struct sock_filter instructions[MAX_LENGTH], *end = instructions;
    LOAD(NUMBER_OFFSET);
    end = emit_call_test(end, TRAP_WRITING_CALLS);
    LOAD(LOW_OFFSET(0));
    BRANCH(BPF_JEQ, PROBE_DESCRIPTOR, 0, 1);
    RETURN(SECCOMP_RET_ERRNO);
    return add_filter(instructions, emit_executable_decision(emit_mark_test(end)));
}

enum { MAX_GROUP_LENGTH = 248, MAX_GROUP_COUNT = 15 };

/* Emits the tests of as many sites as have the same upper half and lie within the reach of a jump, and
 * advances `*sites` past them. */
static struct sock_filter *emit_site_group(struct sock_filter *end, const struct site **sites,
                                           const struct site *sites_end) {
    const struct site *site = *sites;
    unsigned length = 0;
    for (; *sites < sites_end && (*sites)->first >> 32 == site->first >> 32 && length < MAX_GROUP_LENGTH; ++*sites)
        length += (*sites)->first == (*sites)->last ? 1 : 2;
    LOAD(ADDRESS_OFFSET + 4);
    BRANCH(BPF_JEQ, site->first >> 32, 0, length + 3);
    LOAD(ADDRESS_OFFSET);
    for (; site < *sites; site++) {
        bool is_range = site->first != site->last;
        length -= 1 + is_range;
        if (is_range) BRANCH(BPF_JGT, site->last, 1, 0);
        BRANCH(is_range ? BPF_JGE : BPF_JEQ, site->first, length + 1, 0);
    }
    EMIT(BPF_JMP | BPF_JA, 1);
    RETURN(SECCOMP_RET_TRAP | FILTER_SIGNAL_CODE);
    return end;
}

long install_site_filters(const struct site *sites, unsigned count, enum trapped_calls calls) {
    /* The loader may run on a small stack. */
    size_t size = BPF_MAXINSNS * sizeof(struct sock_filter);
    if (count == 0) return 0;
    long address = call_kernel(SYS_mmap, (long[6]){0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1});
    if (address < 0) return address;
    long status = 0;
    for (const struct site *sites_end = sites + count; sites < sites_end && status == 0;) {
        struct sock_filter *instructions = (void *)address, *end = instructions;
        LOAD(NUMBER_OFFSET);
        end = emit_mark_test(emit_call_test(end, calls));
        for (int index = 0; index < MAX_GROUP_COUNT && sites < sites_end; index++)
            end = emit_site_group(end, &sites, sites_end);
        RETURN(SECCOMP_RET_ALLOW);
        status = add_filter(instructions, end);
    }
    call_kernel(SYS_munmap, (long[6]){address, size});
    return status;
}

#endif
