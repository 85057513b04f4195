# A connection that the program closes itself counts as reset, and rolls back a long step that polls

## Found by
Tester of the fixes.

## Symptom
Trigger: a rank reads from a data server over TCP, and closes that connection normally. All ranks then compute for over 15 failure timeouts, and call `MPI_Test` between
blocks of work to overlap a receive. No fault, and no reset of any rank's connection. It shows with regions, and with images (`IMAGES=1`).

Promise: a job without a fault is not rolled back; "UCX closes duplicate connections itself, which must not roll a long step back" (e7f58fef).

Expected: no rollback. Got: `rank_lost` "has made no progress since an outage of a network port or connection", and the work since the last epoch is lost.
From reading, this repeats with a doubled timeout until the step fits.

Frequency: every run. Control: without the connection it passes. A regression of 6cd302b8 and e7f58fef: the build before them passes.

## Cause
`Sample::has_reset_since` (supervisor/src/hang/connections.rs) takes any vanished connection of a rank, to any host, plus any increase of the host's `EstabResets`.
The hosts of the case run only respare, so the job raises that counter itself; from reading, through the new TCP probes of agent/src/loss_probe.rs, whose listeners close
without `accept`. `has_rank_outside_mpi` (hang/lost_port.rs) does not help, since one poll without a result sets `has_polled` for the rest of the step.

## Fix
A vanished connection counts only if its remote address belongs to a worker's host. The first allgather of a stall round carries those addresses, and each worker answers
whether it can bind one. Keeping the probes out of `EstabResets` would not suffice, since any process of the host can raise it.

Still open, by reading: a connection that the program closes to a server on another worker's host counts.

## Test
The case `closed-connection-rolls-back-long-step`.
