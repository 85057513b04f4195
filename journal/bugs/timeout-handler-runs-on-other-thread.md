# A timeout's handler runs on another thread during `stat`

## Found by

Tester of the fixes.

## Symptom

A regression of eb65c4f7. The program is that of `jump-out-of-stat-prevents-epochs` with one idle second thread, as OpenMP or a
threaded BLAS has. Its main thread polls with `stat` until an alarm's handler calls `siglongjmp`. There is no fault.

Promise: an unmodified program behaves as under `mpiexec`.

Expected: status 0, as under `mpiexec`. Got: the handler runs on the second thread, and jumps onto the main thread's stack.
The rank dies of SIGSEGV, and the job ends with status 139 after 4 restarts. (The case exits with 7 before that jump.)

Frequency: every run. The control, which waits in `pause`, passes, and so does the program without the thread. The build before the fix
ends with status 0 and the right result, though without later epochs, so the new bug is worse than the old one for a threaded program.

## Cause

`preload/staging/src/call_state.rs` `DeferredSignals` blocks the signals in the calling thread only. Linux gives a process-directed
signal to the main thread unless that blocks it, and otherwise to any other thread. So in a process with threads the signal is not deferred, but
moves. The same holds for SIGUSR1, SIGUSR2 and SIGINT, whose handlers (write a restart and exit) then run beside the main thread
instead of interrupting it. By the code, `fstat`, reported writes and `close` block them too.

Possible fixes: block only while the program has one thread, or send the signal on to the thread that has deferred it.

## Fix

Signals are blocked only while glibc's `__libc_single_threaded` is set, and never in respare's own half. Sending a signal on to
the deferring thread would need a wrapper around every handler of every process.

## Cost

A jump out of a file call still prevents later epochs if the program has created a thread, or before glibc 2.32
(`jump-out-of-stat-with-threads-prevents-epochs`).

## Test

Case `timeout-handler-runs-on-other-thread`.
