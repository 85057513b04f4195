# Stall beside independent file io saves no epoch

## Found by

Tester of MPI.

## Symptom

rank 0 writes a restart with `MPI_File_write_at`, as independent HDF5 and PnetCDF calls do, while the other ranks wait
in `MPI_File_close`.

Expected: epochs during the phase, at the latest after one rollback at 30 s, as with `pwrite`. Got: no epoch and no
rollback for the whole phase (70 s, 70 intervals).

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4, MPICH 4); control 0 of 1.

## Cause

`supervisor/src/late_cut/policy.rs` `choose_remedy` allows the quiet rollback only if `is_any_rank_silent ||
has_communicated.contains(&true)`. Rank 0 serves the cut in each call, so it is not silent, and file calls do not count
as communication.

## Fix

After the quiet delay, a stall gets its rollback and guard whatever the other ranks do. A member that has left the
collective counts as arrived, so a long rooted collective causes none.
See [the design](../late-cut-design.md).

## Cost

A deadlock with a partly entered collective has one more rollback.

## Test

Case `stall-beside-independent-file-io-saves-no-epoch`.
