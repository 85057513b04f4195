# Input copies accumulate

## Found by

Design review, then a tester.

## Symptom

The program opens, reads and closes each input once with `O_RDWR`, as Fortran does without `ACTION='READ'`.

Expected: the copies are evicted within 10 idle epochs. Got: all 8 stay, with `--output-directory` and, for inputs that
are 15 s old, in place. With 80 MiB of inputs on a disk of 110 MiB, a program that wrote no file ended with status 1
after `--unrecoverable-timeout` (1 of 1).

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`seal_file` in staging/src/sealer.rs returns for an unchanged input before it inserts a `Retention`. In place, it sets
`idle_time` to twice the age of the original's `st_ctime`.

## Fix

`seal_file` inserts the retention first, and takes the idle time only from an eviction of that name; see
[staging-footprint-design.md](../staging-footprint-design.md).

## Cost

A file that the program reopens periodically is copied once more after a rollback, and the worker that owns an evicted name keeps
its time. Counted.

## Test

Case `input-copies-accumulate`.
