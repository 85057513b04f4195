# A static command that lowers `RLIMIT_LOCKS` is hidden from cuts

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

With `--no-stage-relative-paths`, epochs are saved beside a rank's background command, which a restore would lose.

## Cause

That limit tags a rank's processes, and any process may lower it. Root may also raise the hard limit.

## Fix

Open. [The hard limit](static-unlimit-hides-background-process.md) stops only a raise. A seccomp filter would forbid setuid programs in the one mode that allows them.

## Test

Case `static-lower-limit-hides-background-process`, which is expected to fail.
