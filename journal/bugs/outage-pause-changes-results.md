# The pause of cut-off ranks changed results

## Found by

A tester.

## Symptom

After a short loss of the quorum, a blocking `write` returned 65,536 of 1,048,576 bytes, and a wrapper with job control
saw status 147. The job exited with status 0. Release 0.3.0, which does not pause ranks, was right.

## Cause

The fix of `cut-off-worker-runs-beside-successor` sends SIGSTOP and SIGCONT to the ranks, and the generation then
continued. Only `EINTR` was hidden.

## Fix

A worker whose ranks were paused reports a failure and no further snapshot, so the job rolls back. The ranks stay stopped.

The exception is a blocking epoch whose snapshot is already reported: only the ranks hold that shard, so they continue
in order to copy it, until the rollback. The code that hides `EINTR` stays for that interval, in which the exit of a rank
would lose the shard.

## Cost

A failure timeout without a coordinator, or a worker's loss of its leadership, costs the work since the last saved epoch
and one recovery. The time is not measured.

## Test

The case `outage-pause-changes-results`.
