# Short file system outages add up

## Found by

Tester of the core.

## Symptom

Two EIO outages of 12 s each, with `--unrecoverable-timeout 20s`, fall in one checkpoint interval. The ranks recover and
compute 100 steps between them.

Expected: the job survives both. Got: status 1 during the second.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`get_outage_timeout` (state/outage.rs) subtracts `file_system_wait_time`, which only a newly saved step resets, and no
epoch is due after an outage.

## Fix

An outage whose errors the probes have had too ends visibly, so it adds nothing to the sum. Only waits that a restart
must test add up. An epoch directly after each recovery was rejected: the step of an image grows at every cut, so a
lasting fault would have reset the sum for ever. See [job-loss-design.md](../job-loss-design.md).

## Cost

Outages that keep returning end the job only after 256 rollbacks without a newly saved step.

## Test

The case `short-file-system-outages-add-up`.
