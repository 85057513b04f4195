# `retired-communicators-prevent-all-cuts`

## Found by

Tester of MPI.

## Symptom and cause

- Class: PROMISE (protection is lost for the rest of the job; a warning appears). Promises: B14, I3, M14; docs/mpi.md lists no such obstacle and advises waiting in `MPI_Finalize`. Plain use.
- Trigger: all ranks close one MPI-IO file (or free any communicator); an idle rank then frees its duplicate of the world and waits in `MPI_Finalize`;
  the working ranks go on to close over 32 files (or free 32 communicators or windows).
- Expected an epoch every 0.5 s; got none after the 33rd file (95 s of a 96 s job with default options), so a failure would repeat all work.
- Cause: a cut needs all members to agree either without or with all retired communicators (rank/mpi-wrappers/src/negotiation/mod.rs:63, sequences.rs:127). The idle rank
  breaks the first sum. The workers evict the common retired communicator (communicator.rs:168, limit at :29), the idle rank keeps it, and that breaks the second for good.
- Showed in 4 of 6 runs; in 2 of 2 (Open MPI, MPICH) since model.c has initial steps that move the first cut away from the setup. Control (20 files): 0 of 2.

## Fix

After three mismatches, each rank announces the communicators that it still holds, and a third checksum counts only the
retired ones that were announced. A cut with that checksum destroys the others.

A rank that freed over 32 communicators after one that others still hold destroyed that one, and the job saved no further epoch. An output server that
closes files does so. Now a rank keeps 64: the newest 32 as before, and of the others it destroys the oldest of the most frequent membership (`retirement.rs`).
The test is `cuts rank_past_many_frees`.

| Exact option | Why not |
|---|---|
| A nonblocking barrier at each free, which completes once all members have freed it | It stays pending in `MPI_Finalize` if one member never frees, and a restore must order it after repeated collectives. |
| Keep a record of each freed communicator until the next cut | Its memory has no bound. |
| The holders describe the communicator to the others at a restore | The vote cannot count a sequence that some members lack. Not built. |

Still open: the held communicator's own membership is the most frequent one, or over 32 different memberships follow it.

## Cost

A third checksum per vote. Not measured.

## Test

Case `retired-communicators-prevent-all-cuts`. Case `idle-rank-is-restored-in-its-wait` adds a kill.
