/* The seccomp filter that stops every change of a file which this library has not seen. The design
 * and its alternatives are in journal/system-call-filter.md. */
#ifndef RESPARE_FILTER_H
#define RESPARE_FILTER_H

#include <stdbool.h>

enum { OPENAT2_NUMBER = 437, FACCESSAT2_NUMBER = 439, FCHMODAT2_NUMBER = 452 };

/* The `si_errno` of a SIGSYS from this filter. */
enum { FILTER_SIGNAL_CODE = 0x7273 };

#ifdef __x86_64__
#pragma GCC visibility push(hidden)
/* Defined in filter.c. */
/* Returns 0, or the negated error number. It needs no relocation and no function of glibc. */
long install_filter(void);
/* Returns whether the filter examines the system call `number` for this copy of the library. */
bool is_filtered_call(long number);
/* Makes a system call that the filter allows. Returns the kernel's result. */
long call_through_filter(long number, const long arguments[6]);
/* Returns whether this is the copy that serves MPI under images, whose code the filter exempts. */
bool is_lower_half(void);

/* Defined in filter_signal.c. */
void install_filter_handler(void);
void unblock_filter_signal(void);

/* Defined in libc_entries.c. */
void redirect_libc_entries(void);
#pragma GCC visibility pop
#else
#define is_filtered_call(number) false
#define call_through_filter(number, arguments) 0
#define install_filter_handler() (void)0
#define unblock_filter_signal() (void)0
#endif

#endif
