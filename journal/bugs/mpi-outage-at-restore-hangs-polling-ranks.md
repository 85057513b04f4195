# Mpi outage at restore hangs polling ranks

## Found by

Tester of the core.

## Symptom

With regions and Open MPI 4, a worker dies while the ports of MPI's network are down for 5 s. The program completes its
requests in a loop of `MPI_Testall`.

Expected: an outage, and a rollback once the ports are up, as with images or `MPI_Waitall`. Got: the recovery completes,
MPI's first connections fail for good, and the job hangs with no outage, rollback or epoch, while `status` says
`running`.

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

`repeat_disturbed_restore` (supervisor/src/pause.rs) does nothing once the ranks have reported computing, which with
regions precedes their first connection. The coordinator needs a rank's failure to record an outage, and with regions
polling does not count as waiting.

## Fix

The agent remembers that a generation has started while a port was lost. If the port returns before an epoch is saved,
it rolls the job back.

## Cost

One needless rollback if MPI does not use that port.

## Test

The case `mpi-outage-at-restore-hangs-polling-ranks`.
