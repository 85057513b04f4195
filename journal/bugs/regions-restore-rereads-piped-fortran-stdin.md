# With regions, a restore repeats the records of a piped Fortran `/dev/stdin`

## Found by

Tester of the fixes.

## Symptom

A regression of 92316595. A Fortran program with regions opens `/dev/stdin`, which is a pipe (`cat input | respare run ...`), and
reads a header in its initialization and one short record in each step. A node dies. docs/integration.md promises status 2 for a
position in stdin that a restore cannot set.

Expected the sum 210, or status 2. Got 110 with status 0 and no warning, every time. Without the kill the sum is 210. The build
before the fix (d707c607) stops the job with status 2 at the first checkpoint call. So the commit has turned a refusal into a wrong
result. It mentions this in docs/known-issues.md, but has no expected failure for it.

## Cause

`respare_staging_has_read_stdin` no longer counts the `fstat` of gfortran, which had refused this program. In
`regions/audit/stdin_readers.rs`, `find_fortran_position` returns `None` for a pipe, and `is_unmoved` takes two
`Buffer::Other { position: None }` for equal. C++ and Python get the same value, as do units above 9999.

## Fix

A gfortran unit that has read a pipe never counts as unmoved, so the job stops at its first cut again. The same rule for every unknown
position would newly stop C++ and Python programs that read only in their initialization (`regions-restore-rereads-cpp-stdin-buffer`).
A unit above 9999 is not found, and counts as one of those.

## Cost

A Fortran program that reads a piped `/dev/stdin` only in its initialization must close that unit, as before that commit.

## Test

Case `regions-restore-rereads-piped-fortran-stdin`.
