# Slurm take over drops delayed stdout

## Found by

Tester of the operator's tools.

## Symptom

Writes to the first job's `slurm-N.out` fail with `EDQUOT` or `EIO`, as with a full home directory, so it prints "stdout is delayed". The
job's own file system is fine, and epochs continue. A second job takes it over, and the error ends just afterwards. Both batch hosts are alive.

Promise: K3, "`cat slurm-*.out` has the model's stdout". The manual admits omissions only for a lost batch host's pipe. Without a take-over
the delayed text appears once the error ends.

Expected: 120 lines. Got: 80 lines and status 0. Everything since the first error is missing, which can be hours of text. The first command warns,
and the last one says at its end that the ranks' logs are kept; these are complete.

Frequency: 3 of 3; control 0 of 1. 4d09dfa5 does not delay stdout, so the case's set-up fails there.

## Cause

cli/src/run/printer.rs, `Printer::finish`: `has_input_ended` also ends the retries of `copy_to_stdout` at a hand-over. `record_end` then
writes `end-L` with `merged_bytes`, although the thread has failed at `printed-L`, and the successor skips the maximum of the two. The journal
still has the text, so `end-L` could be the printed offset.

## Fix

After a failed write, `end-L` is the printed offset, and the successor prints the rest from the journal. A part of that one write can appear twice. On one host, where
the updates are not journaled, the first command repeats its write for up to 30 minutes instead, as it waits for a slow reader.

Cost: that wait, in which the second command already has the job.

## Test

The cases `slurm-take-over-drops-delayed-stdout` and `local-take-over-drops-delayed-stdout`.
