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

Open, with [a warning](regions-initialization-gives-no-warning.md). The read has no right version, since a header and a counter have
[the same calls](resumed-rank-confuses-counter-and-parameter.md), and stdio reads the whole file for either. An early stop would refuse jobs that finish without a failure.
The first process id was not tried: regions have no second libc, so MPI would get it too, and needs the real one for its transfers within a node.

## Cost

None.

## Test

Case `regions-initialization-refused-only-at-first-failure`, which is expected to fail.
