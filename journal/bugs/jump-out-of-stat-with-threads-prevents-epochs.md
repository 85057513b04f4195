# A jump out of `stat` prevents later epochs in a program with threads

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A rank that has created a thread polls for a file with `stat`, and leaves that loop with `siglongjmp` from a signal
handler. No fault.

## Cause

See [jump-out-of-stat-prevents-epochs.md](jump-out-of-stat-prevents-epochs.md).

## Fix

Open. Blocking the signal [moved it to another thread](timeout-handler-runs-on-other-thread.md).

## Cost

None.

## Test

Case `jump-out-of-stat-with-threads-prevents-epochs`, which is expected to fail.
