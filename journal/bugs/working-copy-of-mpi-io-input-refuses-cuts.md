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

A read-only MPI-IO file also matches by the numbers that staging keeps for its name (`respare_read_staged_status`). That exposed a second cause: staging
moves the process's readers to the working copy, and the audit took MPI's moved descriptor for the application's. `is_moved_reader` in `ownership.rs` recognizes it.

## Cost

Counted: one more `stat` per open of an MPI-IO file, and per cut once it has a working copy.

## Test

Case `working-copy-of-mpi-io-input-refuses-cuts`.
