# `restore-changes-unlisted-kernel-state` (open)

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K14. Class: WRONG (minor). Promises: I6, B11; E24.
- Trigger: one node kill.
- Expected no change, or a refused cut. All of `st_ctime`, a directory's time, `d_ino`, `mlock`, holes in an output and in a scratch file, and `F_SETSIG` changed, with status 0. Publications without a kill changed none (`NO_KILL=1`, 1 run).
- Cause: the image records none of them (rank/kernel-state/src/descriptors/file.rs:131, scratch/content.rs:48), and a new generation has new working copies.
- Showed 3 of 3. Control (no checkpoint, no kill): right.
- Possible fix: save `F_GETSIG` and locked ranges, restore with `SEEK_HOLE`, and translate `d_ino` as `st_ino` is.

## Fix

None has been attempted.

## Test

Case `restore-changes-unlisted-kernel-state`, which is expected to fail.
