# Csh unlimit ends job

## Found by

Tester of public reports.

## Symptom

a csh or tcsh wrapper script runs `unlimit`, the usual way to get a large stack, before the model, with or without
`exec`. That also raises the soft `RLIMIT_LOCKS`, as `ulimit -x unlimited` does. No fault is needed.

Expected: the result of `mpiexec`. Got: no epoch, and status 2 after 17 s: "rank 1 has a wrapper or background process
(bash) that did not stop within 5s", which names a process outside the job.

Frequency on 4d09dfa5: 8 of 8 (4 with plain `unlimit` as an unprivileged user and Open MPI); control 0 of 3.

## Cause

`supervisor/src/descendants.rs` `compute_tag` stores a launch's tag in the soft `RLIMIT_LOCKS`, and nothing keeps a
process from changing it. `kernel-state/src/process_list.rs` `find_tagged_processes` then compares with "unlimited", so
every ordinary process of the user on that host is a member of the rank's tree, and `tree/suspension.rs` tries to
suspend it.

## Fix

The seccomp filter discards a change of `RLIMIT_LOCKS`. See [process-tree-design.md](../process-tree-design.md).

## Cost

Counted: 14 more instructions in the filter, of which a call with another number runs two.

## Test

The case `csh-unlimit-ends-job`.
