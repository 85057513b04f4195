# SIGTERM kills a busy compressor

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

After a SIGTERM to `respare run`, a background process that is still writing is killed 2 failure timeouts after the ranks' exit. The job succeeds with a truncated file and a warning.

## Cause

The final epoch needs the end of all writers, and must precede the sender's SIGKILL.

## Fix

Open. A signal does not tell when its sender's SIGKILL follows, so any longer wait can lose the program's restart with the whole epoch. A process that sleeps before its
write makes the same calls as a forgotten monitor. [Stop requests](stop-request-kills-busy-filter.md), which have no SIGKILL, are fixed.

## Test

The case `sigterm-kills-busy-filter`, which is expected to fail.
