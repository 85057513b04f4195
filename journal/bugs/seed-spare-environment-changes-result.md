# Seed spare environment changes result

## Found by

Tester of the core.

## Symptom

With regions, an agent joins through `--seeds` without one of the job's variables and with another umask, as after a
restart by a service manager, and replaces a worker.

Expected: the result 600 with mode 600, or a refusal of that agent. Got: status 0 with another number, and mode 644.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

Only `--join` calls `adopt_launch` (cli/src/agent/joining.rs), and the fingerprint covers neither the variables nor the
umask.

## Fix

An agent with `--seeds` adopts the environment and the umask in the launch record of a job that has started. An agent that starts
before the job, or sees no record, keeps its own. See [admission-design.md](../admission-design.md).

## Cost

One more reading of the claims and the record at an agent's start (counted).

## Test

Case `seed-spare-environment-changes-result`.
