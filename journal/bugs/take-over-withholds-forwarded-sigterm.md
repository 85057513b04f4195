# Take over withholds forwarded sigterm

## Found by

Tester of the operator's tools.

## Symptom

No fault. A program that never had a SIGTERM handler was taken over less than two checkpoint intervals ago. SIGTERM
reaches respare but not the ranks themselves: `scancel` or the time limit under `proctrack/cgroup`, which is the usual
setting, or `timeout` or `kill`.

Expected: The ranks die, the status is 143, and the files that they wrote are published, as without the take-over (2 s).
Got: "sending SIGTERM to the ranks", and they compute on for up to two intervals. On Slurm 22.05 with `proctrack/cgroup`
in a guest, SIGKILL ended the job after KillWait; every restart and all stdout since the take-over stayed unpublished,
and `--on-finish` did not run.

Frequency: 3 of 3; control 0 of 1. 4d09dfa5 has it too..

## Cause

node/supervisor/src/signals.rs, queue_signal adds `undone_time` (two intervals, from core/protocol/src/state/signals.rs)
on every former spare. Its comment relies on "ranks on the other workers" that die, and a take-over leaves none. The fix
of slurm-sigterm-after-take-over-rolls-back changed only the direct signal (has_repeated_undone_work), which
`proctrack/linuxproc` sends and `proctrack/cgroup` does not. By the code, a job with one worker has the same wait after
a recovery.

## Fix

A new SIGTERM waits for a handler only while the rank can be repeating work that a rollback has undone:
`get_repetition_timeout`, which a direct signal uses too. A rank that is known to have had no handler gets one failure
timeout. A node that has joined after the saved epoch does not know that time, and assumes a checkpoint interval; the
nodes of a take-over see its epoch.

## Cost

None.

## Test

Case `take-over-withholds-forwarded-sigterm`.
