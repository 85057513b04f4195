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

Open. The finder proposes: Bound the wait of a forwarded signal by the plan's undone time, as has_repeated_undone_work
does, or save the handler mask with the epoch. Never let an urgent SIGTERM wait beyond the termination deadline.

## Test

Case `take-over-withholds-forwarded-sigterm`, which is expected to fail.
