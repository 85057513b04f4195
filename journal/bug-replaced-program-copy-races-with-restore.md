# Replaced program copy races with restore

## Found by

Design review, then a tester.

## Symptom

With regions, the user rebuilds a wrapped program of 300 MiB, and adds the only spare with `--seeds`. A worker dies
directly after the join.

Expected: the restore on the spare runs the first version, as it did for a small program. Got: status 2, "differs from
the file with which the job started".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`hold_code_files` (agent/src/components.rs, staging/src/code_files/held.rs) copies the held files in the background
after the join, and the restore does not wait for that.

## Fix

Open. The finder proposes: Store the replaceable files once, before the first commit, or let a restore wait for a copy
in progress.

## Test

Case `replaced-program-copy-races-with-restore`, which is expected to fail.
