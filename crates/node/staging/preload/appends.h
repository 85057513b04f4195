/* The functions of appends.c for the callers that see a write or pass descriptors on. */
#ifndef RESPARE_APPENDS_H
#define RESPARE_APPENDS_H

#include "forward.h"

#include <stdint.h>

#pragma GCC visibility push(hidden)
/* Like `start_append`. It also records a write without O_APPEND at `offset`. */
struct append start_write(int descriptor, int64_t offset, const struct iovec *parts, int count);
/* Call it once, at the start of the process. */
void start_append_records(void);
/* Call it after an open with `flags` has returned `descriptor`. */
void prepare_write_records(int descriptor, int flags);
/* Call the first after `descriptor` was created as a duplicate, and the second before it is closed. */
void record_duplicate(int descriptor);
void record_close(int descriptor);

/* Defined in writes.c. Returns -1 for a pipe or socket. */
int64_t read_offset(int descriptor);
/* The descriptor of the write that writes.c has passed to glibc on this thread, or -1. */
extern __thread int logged_descriptor __attribute__((tls_model("initial-exec")));
/* Returns whether `number` is SYS_write, SYS_writev, SYS_pwrite64 or SYS_pwritev. */
bool is_write_call(long number);
/* Makes such a call with `call`, and records it unless writes.c has. */
long call_with_append_record(long number, const long arguments[6], long (*call)(long number, const long arguments[6]));
/* Call it before F_SETFL sets the status flags of `descriptor` to `flags`. */
void check_new_status_flags(int descriptor, int flags);
/* Call it before the start of an executable that cannot load this library. */
void invalidate_inherited_append_logs(void);
#pragma GCC visibility pop

#endif
