# The rebuild of many restart files exhausted the descriptors

## Found by

Tester of the core.

## Symptom

With more restart files of at least 1 MiB on a node than the hard `ulimit -n`, one crash ended the job with status 2:
every replacement failed with `Too many open files`.

## Cause

`allocate_worker` took one memfd for each such file, whereas the cut keeps 8 per rank.

## Fix

The largest files get their own buffers, at most 8 per rank. All others share one buffer, unless they add up to less
than 1 MiB.

## Cost

The shared buffer is allocated during the rebuild; not measured.

## Test

The case `restart-file-rebuild-exhausts-descriptors`, and
`packed_restart_files_and_short_parity_segments_are_rebuilt` in `respare-transfer`.
