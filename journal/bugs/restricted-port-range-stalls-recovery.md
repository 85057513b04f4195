# `restricted-port-range-stalls-recovery`

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K33. Class: HANG (60 s). Promises: B3, B11.
- Trigger: one node kill, with MPICH 4.0 and as many ports in `UCX_TCP_PORT_RANGE` as ranks.
- Expected a recovery within seconds. None completed in 20 s, and no message says why. Two jobs that were left to run recovered after 61 s, with the right result.
- Cause: presumably the old connections hold the ports in TIME_WAIT (inferred from the duration; the sockets were not inspected). The failed bind of K33 itself did not show.
- Showed 5 of 5. Control (20 ports): right.

## Fix

The preloaded library sets `SO_REUSEADDR` on each TCP listener after `listen`, and repeats a `bind` that fails with
`EADDRINUSE` with that option. Two ranks could then bind one port, so an abstract socket reserves it until `listen`. A
zero `SO_LINGER` was rejected, because a normal close would discard unsent data.

## Cost

The program's own listeners get `SO_REUSEADDR` too. The case takes 3 s.

## Test

Case `restricted-port-range-stalls-recovery`. The tests of a reused port in `c_api/fence.rs` no longer turn off
`TIME_WAIT` and delayed acknowledgements.
