# Working copy of mpi io input refuses cuts

## Found by

Tester of public reports.

## Symptom

an input stays open through MPI-IO, as a forcing file does with PnetCDF. Any rank also opens it for reading and writing
and closes it unchanged, as a Fortran `OPEN` without `ACTION='READ'` does. No fault is needed.

Expected: epochs continue. Got: every later cut is refused with `has "forcing.bin" open with MPI-IO, which has been
removed or renamed`, which is false. At the start, the job ends with status 2; later, it saves no epoch until the file
is closed.

Frequency on 4d09dfa5: 5 of 5 (MPICH 4 and Open MPI 4); control 0 of 2.

## Cause

the open makes a working copy, so the name has another inode. `mpi-wrappers/src/file/location.rs` `select_path` compares
the kernel's numbers from the lower half's `stat` (`SHOWS_KERNEL_IDS`), and not the identity that staging keeps for the
name.

## Fix

Open. The finder proposes: compare the staged identity, which lasts through copies and publications. Any other call that
makes a working copy has the same effect, such as `chmod` or a second `MPI_File_open` with `MPI_MODE_RDWR` (by reading).

## Test

Case `working-copy-of-mpi-io-input-refuses-cuts`, which is expected to fail.
