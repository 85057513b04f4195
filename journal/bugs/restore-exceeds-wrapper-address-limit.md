# A restore exceeds a wrapper's address limit

## Found by

Tester of the fixes on NFS, while trying 66101a85.

## Symptom

A wrapper sets `ulimit -v` to between about 30 and 75 MiB above the need that respare reports. Epochs are saved without a warning, and one worker is killed.

Expected: one recovery (README: a job survives the loss of a node), or a refusal of the first epoch. Got: the job ends with status 2 and "rank 0 cannot install the
seccomp filter for the inline system calls of its libraries: Cannot allocate memory; pass --no-stage-relative-paths", which names neither the limit nor a remedy.

Every time (2 of 2, and 3 of 3 with other sizes). The control, with the same limit set before `respare run`, recovers. 4d09dfa5 and the build before the fixes
have it too, but refused all epochs after the first, with a warning. Since 66101a85 such a job looks fully protected.

## Cause

The fix of [restore-exceeds-address-limit](restore-exceeds-address-limit.md) tests the lower half's own `RLIMIT_AS` (lower-half/src/image.rs). A restore does not run the
wrapper's `ulimit`, and `LAUNCH_RESOURCES` (lower-half/src/tree/mod.rs) lacks `RLIMIT_AS`, so the memory is restored on a second thread, whose stack and arena stay mapped
(`strace` shows the thread). `restore` in kernel-state/src/process.rs then sets the limit below what is mapped, and the next `mmap` fails.
memory/file_tail.rs and memory/page_reserve.rs test `RLIMIT_AS` and `RLIMIT_DATA` in the same way; they were not tried.

## Fix

`LAUNCH_RESOURCES` includes `RLIMIT_AS`, so a restore runs under the limit that the rank had at its start, as it does for a limit from before `respare run`.

Cost: under a wrapper's limit, `MPI_Init` no longer overlaps the restore of the memory. By reading, a program that later raises that soft limit and outgrows it is restored
under the first limit, as with a limit from before `respare run`. `RLIMIT_DATA` is unchanged, and was not tried.

## Test

The case `restore-exceeds-wrapper-address-limit`.
