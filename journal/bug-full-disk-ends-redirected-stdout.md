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

Open. The finder proposes: Keep the text in the spool and repeat the write after ENOSPC, EDQUOT and the other outage
errors, as the publisher does for the ranks' logs. `report_stdout` in agent/reporter.rs ignores such an error, so by the
code an agent's stdout gets a gap with status 0.

## Test

Case `full-disk-ends-redirected-stdout`, which is expected to fail.
