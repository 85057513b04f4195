# Time omits cpu time before restore

## Found by

Tester of wrappers and APIs.

## Symptom

a wrapper measures its model with bash's `time` or `/usr/bin/time`, as accounting and benchmark scripts do, and a node
dies.

Expected: the CPU time of the whole run, which the model's own `clock()` shows (2.0 s). Got: only the time since the
last restore (0.1 to 0.2 s), beside a wall time of the whole run, with status 0 and no warning. The model's results are
right.

Frequency on 4d09dfa5: 3 of 3 for each of the two; control 0 of 1.

## Cause

`image/src/interpose/children.rs` `wait4` and `wait3` return the kernel's `rusage` of the new process. `clocks.rs`
`adjust_usage` adds to `RUSAGE_CHILDREN` only the children that were awaited before the cut, and a child's own offsets
are in its memory.

## Fix

At a cut, each process reads the CPU times and page faults of its children's subtrees from `/proc`. After a restore it adds them
to the result of `wait4`, and to `RUSAGE_CHILDREN`, when it reaps that child.

Left: `ru_maxrss`, the blocks and the context switches of such a child count from the restore, as does all usage of children beyond 256.

The first version listed `/proc/self/task` with a directory stream of libc, whose `malloc` deadlocked a forced cut that had interrupted
`malloc`. `stalls computing_rank` showed that once, with the stack. It now uses `getdents` into a buffer. By reading, `ListingOrder::capture_all`
has long had the same call for scratch files on tmpfs; that is not reproduced.

## Cost

Counted: per cut, one file of `/proc` for each thread of a process, and about three for each of its descendants.

## Test

The case `time-omits-cpu-time-before-restore`.
