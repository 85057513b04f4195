# `restricted-port-range-stalls-recovery` (open)

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K33. Class: HANG (60 s). Promises: B3, B11.
- Trigger: one node kill, with MPICH 4.0 and as many ports in `UCX_TCP_PORT_RANGE` as ranks.
- Expected a recovery within seconds. None completed in 20 s, and no message says why. Two jobs that were left to run recovered after 61 s, with the right result.
- Cause: presumably the old connections hold the ports in TIME_WAIT (inferred from the duration; the sockets were not inspected). The failed bind of K33 itself did not show.
- Showed 5 of 5. Control (20 ports): right.
- Possible fix: set `SO_REUSEADDR` or a zero `SO_LINGER` in node/process-manager/preload/listeners.c.

## Fix

None has been attempted.

## Test

Case `restricted-port-range-stalls-recovery`, which is expected to fail.
