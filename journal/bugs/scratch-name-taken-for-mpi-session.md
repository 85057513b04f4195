# A scratch file named like mpich_run was not protected

## Found by

Tester of open leads.

## Symptom

It had repeated records after a node failure.

## Cause

Every temporary name with a prefix such as `mpich_` or `prte` counted as MPI's.

## Fix

Only the forms that MPI's sessions have count, such as `ompi.HOST.UID` and `mpich_shm_`. Deciding by the
caller is not possible in the agent, since both halves have one process id. Left: a program's own name of
exactly such a form.

## Cost

None known.

## Test

The case `scratch-name-taken-for-mpi-session`.
