# A `SIGEV_THREAD_ID` timer fails after a restore

## Found by

A tester reported a hang. The developer's case for it showed the second cause.

## Symptom

After a restore, `timer_create` with `SIGEV_THREAD_ID` failed with `EINVAL`, so a program that ignores the result would wait forever.
A restore also changed `gettid` of a thread that had not taken the cut.

## Cause

- `timer_create` passed the application's thread id to the kernel.
- Recreated threads inherited a signal mask in which the lower half's libc had unblocked the suspension signal. The end of a critical
  section then suspended such a thread again, before the process counted as restored. That saved the kernel's id as the application's.

## Fix

`timer_create` translates the id, also through `syscall`. That alone did not pass the case. A restore now also blocks all signals before it
recreates the threads, as they were blocked at the cut.

A cut still refuses a timer of this kind that exists at that moment.

## Cost

One system call per restore.

## Test

Case `thread-timer-fails-after-restore`.
