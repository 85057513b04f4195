# Rebuild turns node sigterm into job sigterm

## Found by

Tester of the core.

## Symptom

With `--parity 1` and three idle spares, one worker's agent gets SIGTERM, and the parity node dies before that worker is
drained (2 to 20 s later).

Expected: the parity is rebuilt in milliseconds, the worker is drained, and the job continues. Got: every rank gets
SIGTERM, and the job ends with status 143. A program with a handler ends early with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`has_signal_quorum` (coordinator/signals.rs) tests `can_lose` at one instant, so a shard that is being rebuilt counts
like one that is lost for good.

## Fix

`has_signal_quorum` counts the destinations of a running repair as intact for 5 failure timeouts, and a receiver stays
while its stripe has a repair. See [termination-design.md](../termination-design.md).

## Cost

See [termination-design.md](../termination-design.md).

## Test

Case `rebuild-turns-node-sigterm-into-job-sigterm`.
