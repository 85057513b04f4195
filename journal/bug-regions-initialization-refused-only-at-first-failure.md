# Regions initialization refused only at first failure

## Found by

Tester of wrappers and APIs.

## Symptom

with regions, the initialization reads the header of a time series after `respare_restore` while steps append to it, or
it writes a file `settings.PID`. The job saves epochs without a warning, and one worker dies.

Expected: the job survives, or it is refused before it has used its allocation. Got: status 2 at the first restore, "the
repeated initialization reads "series", which steps have updated" or "has created "settings.301", which the first one
did not".

Frequency on 4d09dfa5: 3 of 3 for each of the two; control 0 of 1.

## Cause

`staging/src/initialization/job_changes.rs` `check_changed_input` and `divergence.rs` `check_repeated_names` run only in
a restore.

## Fix

Open. The finder proposes: the first is known once an epoch publishes a change of such an input, so refuse or warn then.
For the second, keep the rank's first process id under regions too, or warn at the first cut if a created name contains
it.

## Test

Case `regions-initialization-refused-only-at-first-failure`, which is expected to fail.
