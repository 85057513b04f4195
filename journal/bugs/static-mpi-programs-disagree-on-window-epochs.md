# Two static MPICH programs with complete window epochs are stopped for a message in flight

## Found by

Tester of fixes.

## Symptom

A regression of 80026ab2. A job with regions has two programs that link `libmpich.a` and share a window. Every epoch of `MPI_Win_start` and `MPI_Win_post` ends
before the next checkpoint call. One executable has only `MPI_Comm_group` and `MPI_Group_incl`; the other also contains `MPI_Group_excl`. There is no fault.

Promise: only a message that crosses a checkpoint ends the job (docs/integration.md).

Expected: status 0. Got: status 1 at the first checkpoint after an epoch, with "a message from rank 0 to rank 0 is in flight across the checkpoint at step 3".
The journal names this condition as a cost, but the manual and the known issues do not, and the error does not lead to it.

Frequency: every run. The control, with `MPI_Group_incl` in both, passes. The build before the fix (247a8bab) and 4d09dfa5 pass.

## Cause

`create_group_size_hooks` in `ffi/src/messages/hooks.rs` decides for each executable whether it counts epochs. One side counts its accesses, and the other counts no exposures.

## Fix

Open. The fix that causes it is kept, since it ends a silent wrong result, and this stop needs two differently linked static programs.

## Test

Case `static-mpi-programs-disagree-on-window-epochs`.
