# The clock of `clock_getcpuclockid` fails or goes backwards after a restore

## Found by

Tester of the clients.

## Symptom

A program gets its CPU-time clock from `clock_getcpuclockid`, as the example of the manual page does, and a worker dies.

Promise: CPU-time clocks continue from their values at the cut, and what cannot be restored refuses the cut (docs/kernel-state.md).

Expected: a time that never decreases. Got, with status 0 and no warning: for `getpid()`, `clock_gettime` fails, and so does a new
`clock_getcpuclockid(getpid(), ...)`; for process id 0, the time starts again near 0. A CPU-time budget or a timing table is then wrong.

Frequency: every run. The control, with `CLOCK_PROCESS_CPUTIME_ID`, passes. 4d09dfa5 has it too.

## Cause

Such a clock id encodes the process id. `image/src/interpose/clocks.rs` `read_application_time` does not translate it, and `get_offset`
knows only the constant ids. `interpose/unsupported.rs` refuses cuts after `pthread_getcpuclockid`, but has no entry for this function.

## Fix

For the process itself, `clock_getcpuclockid` returns `CLOCK_PROCESS_CPUTIME_ID`. Any other id is translated to the kernel's.

Left: the clock of another process fails after a later restore.

## Cost

A forked child that uses its parent's result reads its own time.

## Test

Case `process-cpu-clock-breaks-after-restore`.
