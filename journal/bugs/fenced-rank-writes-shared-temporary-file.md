# A fenced rank writes to its successor's scratch file in a shared temporary directory

## Found by

Tester of the core.

## Symptom

- **Trigger:** `TMPDIR` is on a file system that the hosts share, and the job has no `--unprotected-directory`. Each rank appends to its own scratch
  file there, and reads it at the end. A worker's packet filter resets incoming connections, so the job fences that node at once.
- **Promise:** B13 and P4: no two live copies of a rank ever act. B11 and B12: never a wrong result. The known issues allow only one call per
  thread of a *paused* node. journal/rank-lease.md names this remainder, but the manual does not.
- **Expected:** "rank 0 has 0 wrong records".
- **Got:** status 0 with "rank 0 has 224 wrong records". The old rank keeps appending for 0.9 failure timeouts, after the successor has restored the file.
- **Frequency:** 7 of 10 runs. In the other 3 the job fails instead, with "cannot undo the changes listed in ...: Directory not empty". The case accepts
  both as the bug. The case has a failure timeout of 6 s, so that the restore is shorter than the lease also under load.
- **Control:** if the filter drops the packets, the lease ends before the fence, and the result is right.
- **4d09dfa5** has the bug.

## Cause

The fix of `refused-redial-fences-before-lease-ends` applies only if `needs_exclusive_lease`, which `run_incarnation` (agent/src/incarnation.rs) sets for
`--unprotected-directory` alone. Otherwise `HeldLease::get_deadline` (protocol/src/node/lease.rs) lets the successor restore and write temporary files at once,
and also extends the old lease by the arrival times of late grants. The restore of the scratch files has to wait for the exclusive lease too.

## Fix

`undo_log/generation_fence.rs`. Before it applies an undo log, a generation writes its number there. An agent that knows only an earlier one lets
each change of a path in that directory wait. Open descriptors were covered already, by new inodes and fenced logs. Waiting for the exclusive
lease was rejected: it would delay every recovery of a job with a scratch file on one host by over a failure timeout.

Cost, counted: one `open`, `flock` and `fstat` per change of a temporary path; a recovery waits up to 1 s for a paused agent's call. Not run on NFS.
A first change in another shared directory was [another bug](fenced-rank-creates-file-in-shared-var-tmp.md).

## Test

The case `fenced-rank-writes-shared-temporary-file`.
