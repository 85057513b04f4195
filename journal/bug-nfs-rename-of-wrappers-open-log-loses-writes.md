# Nfs rename of wrappers open log loses writes

## Found by

Design review, then a tester.

## Symptom

No fault. On NFS, the `tee` of rank 0's wrapper holds `log` open, and rank 1 on another host renames it to `log.1`.
After that epoch, rank 0 prints another line.

Expected: three lines in `log.1`, or status 1. Got: two lines and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 1.

## Cause

`Client::check_renamed_files` in staging/src/client.rs inspects only the rank's own process (inferred).
nfs-rename-loses-writes-of-other-host shows that it misses that process's descriptor too.

## Fix

Open. The finder proposes: Fix that case for every process of `iterate_process_ids()`, and propagate the errors of the
check.

## Test

None yet.
