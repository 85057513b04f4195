# Slurm failed finish claim keeps allocation

## Found by

Tester of the operator's tools.

## Symptom

A job with `--on-finish` has lost its batch host, which is `DOWN`. The program succeeds, and the shared file system returns `EIO` for about 10 s
when the agents claim the command.

Promise: K13, and docs/slurm.md: "When the program has ended and Slurm has set the host `DOWN`, respare cancels the Slurm job".

Expected: the command starts after the outage, and the job is cancelled. Got: all agents exit, the command never starts, and the Slurm job stays
`RUNNING` with idle nodes until its time limit. No message reaches the user, since the agents' stderr leads to the lost host. By the code, a full
disk, or a missing `.respare/secret`, has the same effect.

Frequency: 3 of 3, one of them with an outage of the whole file system for 12 s; control 0 of 1. 4d09dfa5 has it too.

## Cause

cli/src/agent/ending.rs, `end_agent`: with `--on-finish`, only the agent for which `finish_without_launcher` returns true releases the
allocation. `claim_finish_command` returns false both if another process has the claim and after an error, and makes one attempt.

## Fix

An agent repeats its claim during an outage, for up to `--unrecoverable-timeout`. After an error that remains, the allocation is released as it is without
`--on-finish`. It costs nothing without an error.

## Test

Case `slurm-failed-finish-claim-keeps-allocation`.
