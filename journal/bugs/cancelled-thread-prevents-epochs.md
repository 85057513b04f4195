# Cancelled thread prevents epochs

## Found by

Tester of outside interfaces and permissions.

## Symptom

pthread_cancel of a helper thread whose next cancellation point is fopen of a staged path. In variant "stat", that
thread calls stat under a mutex before its pthread_testcancel.

Expected: epochs continue, and the mutex is free. Got: every later cut is refused with "has a thread that stays inside
setlocale or a call on a file name", although that thread is joined. In "stat", the thread ends inside stat, which is no
cancellation point of glibc, and the mutex stays locked.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

preload/staging/src/agent/message.rs, exchange_request, calls libc's connect, send and recv, which are cancellation
points. No destructor runs, so call_state.rs keeps CALL_COUNT above 0 for good.

## Fix

The exchange with the agent disables cancellation, and a cleanup handler ends the call if the program's `open` is cancelled or
left by `siglongjmp`; see [preload-design.md](../preload-design.md).

## Cost

Four calls of glibc per staged call, none of them a system call, by count.

## Test

The case `cancelled-thread-prevents-epochs`. `abandoned-open-prevents-epochs` cancels and jumps out of an `open` that blocks.
