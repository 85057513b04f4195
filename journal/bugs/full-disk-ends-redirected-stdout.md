# Full disk ends redirected stdout

## Found by

Tester of files.

## Symptom

`respare run ... > job.log` in the launch directory, as in a batch job. The disk fills up, the job waits for space, and
the user frees some. `job.log` needs a new block before the ranks' logs do.

Expected: status 0 and all 300 lines. Got: the job recovers and the program succeeds, but `job.log` ends after 83 lines,
with no message until the end, and the status is 1: "cannot write to stdout".

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`print_stdout` in crates/tools/cli/src/run/printer.rs ends its thread at the first error of `SpoolReader::copy_to`, and
never tries again. The error is reported only when the job has ended.

## Fix

`StdoutWriter` repeats a write to a regular file after a full disk or an outage, while the job runs. An agent without a
launcher uses it too, for up to `--unrecoverable-timeout`; it then warns and prints nothing more, instead of leaving a
silent gap. See [launch-end-design.md](../launch-end-design.md).

## Cost

One `fdatasync` per printed batch; not measured.

## Test

Case `full-disk-ends-redirected-stdout`.
