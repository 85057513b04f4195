# Full disk leaves gap in agent stdout

## Found by

Tester of the core.

## Symptom

`respare agent ... >> job.log` in the launch directory. The disk fills up, the job waits for space, and the user frees
some. `job.log` needs a new block before the ranks' logs do.

Expected: all 300 lines in `job.log`, or a status other than 0. Got: every agent exits with 0, and 40 lines in the
middle of `job.log` are missing. No message names the failed write. The ranks' logs keep the text.

Frequency: 4 of 4; control 0 of 2.

## Cause

`report_stdout` (cli/src/agent/reporter.rs) discards every write error, so `StdoutQueue` counts the epoch as forwarded,
and later records drop its text. `full-disk-ends-redirected-stdout` is the printer of `respare run`, which at least
exits with 1.

## Fix

An agent writes through `StdoutWriter`, which repeats a write to a regular file for up to `--unrecoverable-timeout`.
After that, or after another error than `EPIPE`, the agent warns, prints nothing more, and exits with 1 in place of 0.
See [launch-end-design.md](../launch-end-design.md).

## Cost

One `fdatasync` per update; not measured.

## Test

Case `full-disk-leaves-gap-in-agent-stdout`.
