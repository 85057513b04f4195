# Rank exit discards output of its filter

## Found by

Tester of public reports.

## Symptom

a wrapper script passes stdout through a process substitution, as in `./model > >(xz > log.xz)` or `exec > >(LOOP THAT
LABELS LINES)`, or the model or its script leaves a last command running, as in `gzip restart &`. That process holds the
rank's stdout or stderr, and still works when the rank exits. No fault is needed.

Expected: the complete log, stdout and archive; the `mpiexec` of MPICH and of Open MPI waits until those pipes are
closed. Got: status 0 and no warning, with an empty log, 2 of 501 lines of stdout, or a partial `.gz` file.

Frequency on 4d09dfa5: 6 of 6 variant runs; control 0 of 6. Without the case's sleeps: a labelling loop 6 of 6, `gzip
restart &` 3 of 3, `sort | gzip` 2 of 2, `xz` 1 of 6, `tee` or `gzip` 0 of 12..

## Cause

`supervisor/src/exits.rs` `classify_exit` and `program_end.rs` `have_ranks_exited` look only at the launched process.
The last epoch is sealed while the other members of the tree run, and they are then killed (inferred). The manual says
that images hold such processes, and not that the job's end kills them.

## Fix

A worker reports its ranks' exit only after the processes that hold their streams have ended or stayed idle, and all others are
gone. See [process-tree-design.md](../process-tree-design.md).

## Cost

Counted: one more scan of `/proc` at the end of a job. A forgotten monitor that holds a stream delays the end by 15 failure timeouts.

## Test

The cases `rank-exit-discards-output-of-its-filter` and `idle-background-process-is-killed-with-warning`.
