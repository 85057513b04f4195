# A scratch file named `mpich_shm_1` is not rolled back

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

An append to `$TMPDIR/mpich_shm_1` is repeated after a restore, as on 0ff85c6; see
`scratch-name-taken-for-mpi-session.md`.

## Fix

The lower half's copy of the preloaded library marks its calls. A name of that form which the rest of a rank with images creates or writes
is the program's from then on.

Left: such a name still counts as MPI's if only a child process or a wrapper script writes it, since either can start an MPI of its own, and
with regions, where it is not refused.

## Cost

None known.

## Test

Case `scratch-file-with-mpich-name-not-restored`.
