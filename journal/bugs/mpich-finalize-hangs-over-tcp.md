# MPICH 4 over TCP hung in `MPI_Finalize`

## Found by

A tester; it is known bug K52. A developer reproduced it in 12 of 360 jobs of 4 ranks with `UCX_TLS=tcp,self`, on a loaded host.

## Symptom and cause

One rank polled UCX for the flush of its endpoints. The others had finished theirs, and were blocked in a PMI barrier, where they
answer nothing. The two barriers before `MPI_Finalize` had made that race rarer, but it remains within the call.

## Fix

After those barriers no rank needs a message, so the lower half makes `ucp_disconnect_nb` return at once. UCX destroys the endpoints
with their worker. Then 600 of 600 such jobs ended, and 60 of 60 with MPICH 5, without a message from UCX.

Regions have no lower half; a tester saw the race there in 2 of 4 jobs. librespare's hook of `MPI_Finalize` sets an attribute on
`MPI_COMM_WORLD`, whose delete callback runs the same barriers and redirects MPICH's import of `ucp_disconnect_nb`. MPICH calls it after the
callbacks of `MPI_COMM_SELF`, which may communicate. A static MPICH keeps the race.

## Cost

Under regions, two more barriers of PMI per job; unmeasured. It is not tested on a real fabric.

## Test

Case `mpich-finalize-hangs-over-tcp`, which delays one rank's flush. `mpich-finalize-hangs-under-regions` runs it with regions.
