# Csh unlimit hides background process

## Found by

Tester of public reports.

## Symptom

a rank starts a csh script in the background, as `system("archive.csh &")` does. The script, or `~/.cshrc`, runs
`unlimit`. A node dies while the script works.

Expected: cuts are refused while the script runs, so the restore starts it again and the archive is complete. Got:
epochs are saved without the script. After the restore it is gone, half of the archive is published as the result, and
the job exits with status 0 and no warning.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`unlimit` resets the soft `RLIMIT_LOCKS`, which is the launch's tag (`supervisor/src/descendants.rs` `compute_tag`).
`kernel-state/src/children.rs` `check_background_processes` finds orphans only by that tag. The root is that of
`csh-unlimit-ends-job`, but a check of the rank's own tag would not fix this case.

## Fix

The seccomp filter discards a change of `RLIMIT_LOCKS`. See [process-tree-design.md](../process-tree-design.md).

## Cost

Counted: 14 more instructions in the filter, of which a call with another number runs two.

## Test

The case `csh-unlimit-hides-background-process`.
