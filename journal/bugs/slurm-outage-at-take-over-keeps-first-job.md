# Slurm outage at take over keeps first job

## Found by

Tester of the operator's tools.

## Symptom

The first job loses its batch host, and the shared file system returns `EIO` from the switch of a take-over for 9 s or more. The case fails only the
reads of the owner's record, which makes the timing irrelevant.

Promise: K2, and docs/slurm.md: if the first job has lost its batch host, "the second command cancels that job".

Expected: the first job is cancelled after the outage. Got: the program completes in the second job, and the first stays `RUNNING` with idle
nodes until its time limit, also if its host is `DOWN`. If that host reboots instead, Slurm can requeue it and start the program again, as in
slurm-take-over-leaves-first-job-to-be-requeued.md; that was not run.

Frequency: 2 of 2, and 2 of 2 with an outage of the whole file system from the switch on; control 0 of 1. 4d09dfa5 has it too.

## Cause

cli/src/run/predecessor.rs, `end_lost_launch`: it calls `read_launch_owner` and `has_launcher` once, before its retry loop, and returns if either
fails. Both take an error for a missing record. The first job's agents fail in `elect_watcher` in the same way.

A related lead: if an outage begins between the `mkdir` and the `stat` of `create_dir_all` in `propose_value`, the error is `EEXIST`, and
`write_until_success` gives up that agent's step and owner records ("cannot create .../steps-JOB/2.1: File exists"; seen once, on 2 of 4 agents).

## Fix

Both reads return their errors, and the second command repeats them during an outage; so does the first launcher's confirmation. It costs nothing
without an error. The lead about `EEXIST` was not examined.

## Test

Case `slurm-outage-at-take-over-keeps-first-job`.
