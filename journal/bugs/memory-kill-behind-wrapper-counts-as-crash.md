# Memory kill behind wrapper counts as crash

## Found by

Tester of the core.

## Symptom

No fault. The program of `memory-kill-repeats-before-packed-epoch`, whose peak fits only beside a packed snapshot, runs
behind a wrapper script that does not `exec` it: `model | cat` in the case. `model; exit`, which passes status 137 on,
gives the same result (1 of 1).

Expected: one rollback, a packed epoch and status 0, as with `exec`. Got: no epoch is ever packed, two healthy workers
are fenced, and after 10 OOM kills the job fails: "ended inside its wrapper without calling exit, probably by a signal,
after 4 restarts". No message names memory.

Frequency: 3 of 3; control 0 of 1.

## Cause

`handle_process_end` (supervisor/src/exits.rs) reports `Crashed` through `report_signal_behind_wrapper` as soon as the
rank's socket closes, and `MemoryKillMonitor::record_event` (agent/src/memory_kills.rs) considers only `Killed`. A
remainder of the fix of `memory-kill-repeats-before-packed-epoch`.

## Fix

A rank that ends behind its wrapper without calling `exit` counts as a victim of the OOM killer too, if the host's count
of such kills has grown in its generation.

## Cost

A real crash behind a wrapper, after an unrelated OOM kill on that host, costs one packed epoch.

## Test

The case `memory-kill-behind-wrapper-counts-as-crash`.

The case failed in one build, whose images had 85.3 instead of 81.4 MiB. There the guest's kernel had put a transparent huge page on the 4 MiB of sparse tables of the
preloaded library, which depends on their address. With the copies of that page, the peak exceeded the limit in blocking mode too. The library now excludes those tables
from huge pages before it uses them, with one call per process. The case is unchanged, and shows this only in such a build.
