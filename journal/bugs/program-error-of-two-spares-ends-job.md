# Two spares that cannot execute the program end a job that has a healthy one

## Found by

Tester of the runtime's fixes.

## Symptom

The program is on another shared file system than the launch directory. Two of three spares have a broken mount of it (`EIO`), and a worker dies.
The first spare gets the rank, and is replaced after 60 failure timeouts. The second is never replaced: the job fails with status 1 at
`--unrecoverable-timeout`, although the third spare is healthy and the other worker executes the same file in every generation.
Before e889ffd7 both leave at once, and the job recovers within about a second (G11, P2). Every time; the control has one such spare, and succeeds.

One such spare also ends the job if `--unrecoverable-timeout` is below 60 failure timeouts (seen with the default failure timeout, and 20 s).
The delay is thus 120 s by default, not the "30 s or more" of the journal, since a restart on a spare always follows a fencing.

## Cause

`report_launch_error` (supervisor/src/launch_errors.rs) now gives `OutputFailed`. `replace_failing_writer` (protocol/src/coordinator/mounts.rs)
needs `fault_count == 0` and `!may_lease_be_pending`. Neither suits a failed `exec`, which takes no lock, while another worker has started its ranks
in the same generation.

## Fix

A node retries such errors for at most 15 failure timeouts, and an eighth of `--unrecoverable-timeout`, per resumed epoch. At the next one it leaves the job, as before.
The case uses the default failure timeout.

Cost: each faulty spare delays the recovery by that time and one more wait. [Longer outages](long-error-of-program-file-ends-job.md) still end the job.

## Test

The case `program-error-of-two-spares-ends-job`.
