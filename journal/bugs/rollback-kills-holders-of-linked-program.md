# Rollback kills holders of linked program

## Found by

Tester of the core.

## Symptom

A program that links librespare (checkpoint calls under images, the default `--snapshot auto`) runs with
`--share-unwritten-pages`. One worker of three dies, with `--parity 1`. Any rollback has the same effect, and a larger
parity does not help, since every worker is affected.

Expected: a recovery and status 0, as for the same program without librespare. Got: the rollback kills the holders of
ALL healthy workers ("cannot access the snapshot of rank 1: failed to fill whole buffer"), and the job ends with status
3. So such a job survives no failure at all, and nothing warns before the first one.

Frequency: 3 of 3; control 0 of 1. Also with Open MPI 5 and `--snapshot image` (campaign seed 77200017), and on
4d09dfa5..

## Cause

`record_start` (rank/image/src/program_start.rs), in the library's constructor, calls `mark_program_process`, which
lowers the hard `RLIMIT_LOCKS` to the tag. `start_holder` (holder.rs) drops the tag by setting the soft limit to the
hard one ("No tag equals the hard limit"), so the holder keeps the tag (/proc/PID/limits shows it), and
`kill_descendants` kills it at the rollback. `stop_ranks` and the wait for remaining processes find it by the same tag.

## Fix

If the hard limit is the tag, the holder sets its soft limit to 0. A tag is 0 with a probability of 2^-63; below a
finite hard limit, only the agent's process group is searched, which a holder has left.

## Cost

None.

## Test

The case `rollback-kills-holders-of-linked-program`.
