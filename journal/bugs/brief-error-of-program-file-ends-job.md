# Brief error of program file ends job

## Found by

Tester of the operator's tools.

## Symptom

The program is on another shared file system than the launch directory, as with a build in `$HOME` and a run on scratch. That one returns `EIO`
on all nodes for a few seconds, and one worker dies meanwhile. A rank's SIGBUS from that outage is enough too: under Slurm, on a mount that drops
its page cache, the job ended without any node failure.

Promise: docs/operations.md, "A fault of more nodes than the job can replace is an outage. The job keeps its saved epoch and waits", and "If only some
files fail, ranks restart after doubling delays". G11 is for a node that lacks the program.

Expected: status 0 after the outage, as when the program is on the launch directory's file system (2 runs). Got: each node that gets the rank
is fenced with "cannot start a rank: cannot execute ...: Input/output error", and its agent exits. All spares are gone, and the status is 2, in under a second.

Frequency: 2 of 2 on one host, and 1 of 1 under Slurm; control 0 of 1, and 0 of 1 with the errors but no kill. 4d09dfa5 has it too.

## Cause

node/supervisor/src/spawn.rs wraps the error of `exec` with `io::Error::new(error.kind(), ...)`, which drops the errno. So `is_outage_error` in
`report_launch_error` (launch_errors.rs) is false, and its probe tests only the output directory. The restart of a drain or a take-over uses the same code.

## Fix

The error of `exec` keeps its number, so the job waits as for other errors that only some files have. The finder's variant with SIGBUS under Slurm was not run.

That wait is [bounded for each node](program-error-of-two-spares-ends-job.md), which also has its cost.

## Test

Case `brief-error-of-program-file-ends-job`.
