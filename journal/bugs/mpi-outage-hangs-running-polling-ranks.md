# Mpi outage hangs running polling ranks

## Found by

Tester of the core.

## Symptom

An unmodified MPICH program (images, the default; also regions) completes its requests in a loop of `MPI_Test`. The
switch of MPI's own network stops forwarding for about 18 s, while the agents' network works. UCX's keepalive ends a
receiver's connection in that time, which loses an eager message without an error.

Expected: an outage and a rollback, as with `MPI_Wait` (the control). Got: after the network's return the ranks poll
forever. There is no outage, rollback or epoch (each "missed its deadline"), and `status` says `running`. The campaign
hit it with a random outage of 20 s (seed 77100005).

Frequency: 3 of 3; control 0 of 2. With regions 1 of 1, and with checkpoint calls under images 2 of 2..

## Cause

The coordinator records a network outage, and rolls back at its end, only after a rank's failure. No detector reports
one if ALL ranks poll: `is_waiting_in_mpi` (supervisor/src/hang/mod.rs) counts polling only with `--step-timeout`, and
`find_awaited_rank` (late_cut/policy.rs) needs a rank outside MPI. The fix of
`mpi-outage-at-restore-hangs-polling-ranks` covers only a generation that starts while a port is lost. docs/mpi.md
admits a program's own endless `MPI_Iprobe` loop, but not this result of a fault.

## Fix

After a lost port has returned, and until an epoch is saved, a worker asks for a rollback if its ranks make no progress
for the timeout of a hang, or for four times their longest pause. With images, they must all have waited or polled in
MPI. A second such rollback needs a saved epoch in between, so a flapping port cannot keep a long step from ending.

The first version looked only at the local ranks; see
[port-flap-rolls-back-later-long-step.md](port-flap-rolls-back-later-long-step.md).

## Cost

At most one needless rollback per outage, if an unusually long step follows it.

## Test

The case, and the unit tests of `hang/lost_port.rs`.
