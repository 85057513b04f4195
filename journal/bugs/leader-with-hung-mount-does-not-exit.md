# A leader with a hung mount did not exit

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The job succeeded, and one agent without ranks stayed for ever.

## Cause

The leader and the other voters finished the output directory on their main threads, with no deadline.

## Fix

They first probe the staging directory from another thread. Without an answer within `--unrecoverable-timeout`, the
agent exits as a faulty node, and the other voters finish the output.

Left: a mount that hangs after the probe, or that holds the event log.

## Cost

One call to the file system per voter and job.

## Test

The case `leader-with-hung-mount-does-not-exit`.
