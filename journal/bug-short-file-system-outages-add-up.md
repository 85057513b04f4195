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

Open. The finder proposes: Open an epoch soon after the recovery that follows an outage, or add up only the waits whose
restart has failed again.

## Test

Case `short-file-system-outages-add-up`, which is expected to fail.
