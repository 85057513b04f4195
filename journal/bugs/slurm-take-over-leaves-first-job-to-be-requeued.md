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

The second command cancels the first job unless its launcher confirms the hand-over. See
[launch-end-design.md](../launch-end-design.md). Not covered: a batch host that reboots within `SlurmdTimeout` without any
take-over, which docs/slurm.md lists as fatal.

## Cost

A first job whose batch host pauses for over 3 failure timeouts at the switch is cancelled before its last stdout, which
the second one prints.

## Test

Case `slurm-take-over-leaves-first-job-to-be-requeued`.
