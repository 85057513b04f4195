# Constructor thread deadlocks in lazy lookup

## Found by

Tester of outside interfaces and permissions.

## Symptom

the program loads a plugin with dlopen, whose constructor waits for a thread that makes the process's first call of a
replaced function (here fopen). No failure.

Expected: the job ends at once, as under mpiexec. Got: it hangs until the timeout of 30 s.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

rank/interpose/src/definition.rs, resolve_address. interpose_lazily! calls dlsym at a function's first use, which waits
for the loader's lock that the dlopen holds (seen in the backtrace). It does not show if a library has called the
function before, as Debian's MPICH has for fopen.

## Fix

Constructors look up all hidden definitions. See [the design](../preload-design.md).

## Cost

About 200 more calls of `dlsym` at the start of a process.

## Test

Case `constructor-thread-deadlocks-in-lazy-lookup`.
