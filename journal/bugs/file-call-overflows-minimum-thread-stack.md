# File call overflows minimum thread stack

## Found by

Tester of outside interfaces and permissions.

## Symptom

a thread with a stack of PTHREAD_STACK_MIN (16 KiB) calls open, write and close on a staged path. The case
minimum-thread-stack has only an idle thread.

Expected: status 0, as under mpiexec. Got: SIGSEGV in every generation, and status 139 after 4 rollbacks. With 32 KiB,
fopen and rename pass.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

preload/staging: stage_with_message has a Message of 8 KiB on the caller's stack, and put_path and
locations::needs_agent each add a PathBuffer of 4 KiB (inferred from the sizes).

## Fix

Paths and messages come from a pool outside the stack; see [preload-design.md](../preload-design.md).

## Cost

Two atomic operations per buffer, by count.

## Test

The case `file-call-overflows-minimum-thread-stack`. `file-calls-use-little-stack` measures the stack use of each kind of call,
and runs more threads than the pool has buffers.
