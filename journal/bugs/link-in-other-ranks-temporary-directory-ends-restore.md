# A link or FIFO in another rank's temporary directory ends the restore

## Found by
Tester of fixes.

## Symptom
Rank 0 creates a directory in `$TMPDIR`, and rank 1 a symbolic link or a FIFO in it. One worker is killed after an epoch.
The job should recover. It ends with status 2: `cannot restore the temporary file ...: No such file or directory`.
It is a race, which the case makes certain with 2,000 directories. With one directory, 4 of 4 jobs failed (3 of 4 before the fixes). A random workload of 3 ranks with 4 shared directories
met it in each of 5 jobs with up to 4 kills. A regular file (the control) is restored. It is no regression of 94a67c63: the build before
the fixes fails too. 4d09dfa5 was not tried.

## Cause
`TemporaryEntry::restore` (crates/rank/kernel-state/src/descriptors/temporary.rs) opens `SymbolicLink` and `Special` entries with
`open_entry`, which needs the parent. Only the rank that has created the parent lists it, and nothing orders the two ranks.
Directories and regular files use `create_entry_parent`; these two arms should as well.

## Fix
Both types create missing ancestors, as files do. It costs nothing otherwise.

## Test
The case `link-in-other-ranks-temporary-directory-ends-restore`.
