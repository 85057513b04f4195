# Slurm take over repeats stdout of paused batch host

## Found by

Tester of Slurm.

## Symptom

The first job's batch host is paused during a take-over, and returns 30 s after the switch.

Expected: `cat slurm-*.out` is the program's stdout. Got: status 0 and a warning that the first command is lost; both
commands then print the spooled text, so about 18 lines appear twice or in part.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/printer.rs, resume_merger gives up after 22 s and prints the spool. The first launcher returns, and
conclude_job in run/observer.rs prints the same spool before it writes a state that nobody reads.

## Fix

The second command creates the first one's `end-L` with the value `lost`, and continues from the recorded offset. The
first one reads that file before each write to stdout. See [launch-end-design.md](../launch-end-design.md).

## Cost

One lookup per printed batch.

## Test

Case `slurm-take-over-repeats-stdout-of-paused-batch-host`.
