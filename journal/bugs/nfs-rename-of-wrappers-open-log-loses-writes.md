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

`Client::collect_usages` resolves the descriptors of every process of the rank by their inodes. See [the
design](../open-descriptors-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `nfs-rename-of-wrappers-open-log-loses-writes`.
