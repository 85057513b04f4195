# Moved fortran log repeats archived lines

## Found by

Tester of the clients.

## Symptom

A Fortran program appends to a log with `POSITION='APPEND'` (O_RDWR and a seek, no O_APPEND) and closes it. The user
runs `mv log log.1` before the next epoch. No fault. It needs that this generation has no sealed version of the file:
the log is from an earlier job (the case), or the job has recovered since its last append, or the working copy was
evicted after a few idle epochs (all three seen). An update in place, `touch` or `chmod` of an existing file also brings
the moved file back whole, so by the code a NetCDF history that is reopened per record does too.

Expected: every line once in `log.1` and `log`. Got: status 0, no warning, and a new `log` with all archived lines again
(21 lines, 11 distinct).

Frequency: 3 of 3; control 0 of 1.

## Cause

`seal_file` (staging/src/sealer.rs) finds no `previous` without the published file, and seals a `Replace`.
`check_published_base` (vanished_copies.rs) checks a `Replace` only if `is_appended`, which needs O_APPEND.

## Fix

The seal checks the base of every whole file that the program has not itself truncated or replaced, whatever the flags
of its open. See [outside-edits-design.md](../outside-edits-design.md).

## Cost

See [link-to-moved-log-is-replaced-by-copy.md](link-to-moved-log-is-replaced-by-copy.md).

## Test

Case `moved-fortran-log-repeats-archived-lines`.
