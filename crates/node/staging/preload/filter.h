/* The seccomp filter that stops every change of a file which this library has not seen. The design
 * and its alternatives are in journal/system-call-filter.md. */
#ifndef RESPARE_FILTER_H
#define RESPARE_FILTER_H

#include <signal.h>
#include <stdbool.h>
#include <stdint.h>

enum { OPENAT2_NUMBER = 437, FACCESSAT2_NUMBER = 439, FCHMODAT2_NUMBER = 452 };

/* The `si_errno` of a SIGSYS from this filter. */
enum { FILTER_SIGNAL_CODE = 0x7273 };

#ifdef __x86_64__
/* The instruction pointers from `first` to `last`, which have the same upper 32 bits. */
struct site {
    uint64_t first, last;
};

enum trapped_calls { TRAP_PATH_CALLS, TRAP_READING_CALLS, TRAP_WRITING_CALLS };

/* The kernel's `struct sigaction`. */
struct kernel_action {
    void *handler;
    uint64_t flags;
    void (*restorer)(void);
    uint64_t mask;
};

#pragma GCC visibility push(hidden)
/* Defined in filter.c. */
/* Returns 0, or the negated error number. It needs no relocation and no function of glibc. */
long install_filter(void);
/* Likewise adds filters that trap the inline reads at `sites`, for all threads. */
long install_site_filters(const struct site *sites, unsigned count, enum trapped_calls calls);
/* Whether each such filter also traps writes. */
extern _Atomic bool traps_inline_writes;
/* Likewise adds the filter that traps the writes of a position-independent executable. */
long install_write_filter(void);
/* Returns whether this process has installed or inherited that filter. */
bool has_write_filter(void);
/* Returns whether code at `address` needs no such filter. */
bool is_decided_by_first_filter(uint64_t address);
/* Returns whether the filter examines the system call `number` for this copy of the library. */
bool is_filtered_call(long number);
/* Makes a system call that the filter allows. Returns the kernel's result. */
long call_through_filter(long number, const long arguments[6]);
#define CALL_KERNEL(number, ...) call_through_filter(number, (long[]){CAST_ARGUMENTS(__VA_ARGS__, 0, 0, 0, 0, 0, 0)})
/* Returns whether this is the copy that serves MPI under images, whose code the filter exempts. */
bool is_lower_half(void);

/* Defined in filter_signal.c. */
void install_filter_handler(void);
void unblock_filter_signal(void);

/* Defined in inline_calls.c. */
void record_thread_pointer(void);
void serve_trapped_call(const siginfo_t *information, ucontext_t *context);
/* Calls `function(argument)` on a stack of its own, with all other signals blocked, and leaves them
 * blocked. Returns 0, or the negated error number. */
long call_on_new_stack(void *argument, void (*function)(void *));
/* The same, but restores the signal mask. Returns false, with errno set, if there is no memory. */
bool call_with_large_stack(void *argument, void (*function)(void *));

/* Defined in generated_code.c. The first needs no function of glibc. */
void record_exempt_code(uint64_t start, uint64_t end);
void trap_generated_code(uint64_t address, uint64_t size);
/* Traps the code that a call of `mmap`, `mprotect`, `mremap` or the like has made executable. Returns `result`. */
long check_memory_call(long number, const long arguments[6], long result);
int enter_mprotect(void *address, size_t size, int protection);
/* Traps the lookups of glibc's functions that have no exported entry, such as the one below `nftw`. */
void trap_libc_code(void);
void install_range_filters(enum trapped_calls calls);
/* Keeps the program of the next `execve` out of the trapped ranges. Returns the previous personality. */
long select_address_layout(bool is_ldconfig);

/* Defined in call_sites.c. The first runs during relocation, and the second reports its failure. */
void trap_initial_sites(void);
void check_initial_sites(void);
/* Ends the job if the code of a library that `dlopen` has loaded has run without its filter. */
void check_loaded_sites(void);
/* Installs the filters of an image in the process that has restored it. */
void restore_site_filters(void);
/* From now on, traps the writes of all inline code, in this process and in its later children. */
void trap_inline_writes(void);

/* Defined in libc_entries.c. */
void redirect_libc_entries(void);
/* Whether the thread is in `posix_spawn`, whose child shares this variable and has a small stack. */
extern __thread bool is_spawning __attribute__((tls_model("initial-exec")));
/* Overwrites 5 bytes at `code` through `memory`, a descriptor of /proc/self/mem. */
bool write_jump(int memory, const void *code, const void *target);
#pragma GCC visibility pop
#else
#define is_filtered_call(number) false
#define call_through_filter(number, arguments) 0
#define install_filter_handler() (void)0
#define unblock_filter_signal() (void)0
#define check_loaded_sites() (void)0
#define restore_site_filters() (void)0
#define trap_inline_writes() (void)0
#define check_memory_call(number, arguments, result) (result)
#define trap_libc_code() (void)0
#endif

#endif
