# Slurm take over leaves first job to be requeued

## Found by

Tester of Slurm.

## Symptom

The first job's batch host crashes, a second job takes the program over, and the host reboots, both within
`SlurmdTimeout` (300 s by default).

Expected: the first job is cancelled, and the second ends with 0. Got: the first job stays `RUNNING`. At the host's next
registration Slurm requeues it (the default), and its script starts the program from the beginning in the same
directory. The taken-over run then fails with status 1: "sums.txt was changed from outside the job".

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/orphans.rs: release_allocation waits for `DOWN` even if another launch has the job, and watch_batch_host
ends without `scancel` once a probe starts on the rebooted host.

## Fix

Open. The finder proposes: After a take-over, cancel the first job at once if its launcher does not answer. More
generally, a successful probe does not show that the script lives: ask the launcher. A job that has succeeded in that
time is requeued too, and runs the program and `--on-finish` again (1 of 1).

## Test

Case `slurm-take-over-leaves-first-job-to-be-requeued`, which is expected to fail.
