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

Open. The finder proposes: roll back for a stall after the quiet delay also if a rank that is behind has served the cut.
The same holds for the 301st `MPI_Allreduce` beside a rank that works between calls of `MPI_Iprobe` (one run: no epoch
in 45 s), and by reading beside MPI-IO reads and passive-target windows.

## Test

Case `stall-beside-independent-file-io-saves-no-epoch`, which is expected to fail.
