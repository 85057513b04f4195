# `directory-rename-from-temporary-gives-exdev`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of outside-paths-wrong-errno.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: A directory must be renamable from a temporary directory into the launch directory of the same file system, and
- in the other direction. The launch directory's parent is temporary. CONTROL=1 renames within the launch directory.
- Expected success; got EXDEV in both directions.
- Cause: see journal/bugs/outside-paths-wrong-errno.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The agent checks the whole tree, and then moves it entry by entry. Each entry is recorded as a rename of its own, so that images save
it and a rollback undoes it. A first version left the moved entries behind in a rollback, because the undo log ignored a path whose
directory did not exist yet. Symbolic links can now be renamed into staging too. A tree with a special file, a mount point or an unwritable unstaged
directory still gives `EXDEV`.

The file-operations campaign also found `EXDEV` in place of `ENOENT` for a rename whose directory on another file system is missing.
The parents are now looked up before the mounts are compared, as in the kernel.

## Cost

One more listing of the tree, also if the rename then fails; not measured.

## Test

Case `directory-rename-from-temporary-gives-exdev`. Case `directory-transfer-survives-rollback` adds node failures.
