# Slurm take over omits stdout of lost batch host

## Found by

Tester of Slurm.

## Symptom

The first job's batch host crashes, and a second job takes the program over.

Expected: `cat slurm-*.out` is the program's stdout. Got: status 0, but a line of rank 1 is missing, and two others lack
their beginnings.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

The lost launcher had acknowledged text that its merger still held. tools/cli/src/run/printer.rs, resume_merger then
starts after the gap (StdoutMerger::resume_after_gaps).

## Fix

The launcher stores each update in a journal before it acknowledges it, and records the printed offset. The next launch
continues from both. See [launch-end-design.md](../launch-end-design.md).

## Cost

See [launch-end-design.md](../launch-end-design.md).

## Test

Case `slurm-take-over-omits-stdout-of-lost-batch-host`. The unit test
`launches_that_are_lost_at_any_point_print_each_byte_once` loses launches at random points, across snapshots.
