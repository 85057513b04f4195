# `restore-changes-unlisted-kernel-state`

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K14. Class: WRONG (minor). Promises: I6, B11; E24.
- Trigger: one node kill.
- Expected no change, or a refused cut. All of `st_ctime`, a directory's time, `d_ino`, `mlock`, holes in an output and in a scratch file, and `F_SETSIG` changed, with status 0. Publications without a kill changed none (`NO_KILL=1`, 1 run).
- Cause: the image records none of them (rank/kernel-state/src/descriptors/file.rs:131, scratch/content.rs:48), and a new generation has new working copies.
- Showed 3 of 3. Control (no checkpoint, no kill): right.

## Fix

An image now holds `F_SETSIG`, the locked ranges from `smaps`, `MCL_FUTURE`, and the holes of a scratch file that has a name or a descriptor.

`st_ctime`, directory times and `d_ino` of staged names still change. No two plain runs agree on them, so they are a documented limit,
and no wrong result. For the holes of an output, see
`sparse-output-published-densely.md`.

## Cost

Once a program has locked memory, each cut reads `smaps`. A sparse scratch file costs two `lseek` calls per hole. Not measured.

## Test

Cases `restore-keeps-events-locks-and-holes` and `restore-changes-unlisted-kernel-state`. In place of those three values, the second
checks the file's `st_mtime`, and the `st_ino` of the file and of its directory.
