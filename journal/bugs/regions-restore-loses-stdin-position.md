# Regions did not save the position in stdin

## Found by

A tester of fixes, and a developer for the last two.

## Symptom

With regions, steps that read an open `/dev/stdin` got its first records again after a restore, with status 0, if the stream had
buffered them or descriptor 0 was closed. Otherwise they stopped the job. A Fortran program that read `/dev/stdin` only in its
initialization was stopped too.

## Cause

The audit compared only the kernel position of descriptor 0. The staging library took the `fstat` with which gfortran starts for a
read of that descriptor.

## Fix

A snapshot of the C and Fortran API holds the position of the next byte that the program gets, if at most one stdio stream has
read ahead. The first checkpoint call after a restore seeks there (`regions/audit/stdin_readers.rs`). With any other buffer, the
job stops if the kernel position, a stream or the `FTELL` of a gfortran unit has moved. Only a read or a duplicate of descriptor 0
now counts as its use.

Returning one line per `read` would reveal every buffer, but would break a program that reads its input with one call.

Left: a step that reads only what C++ or Python has buffered, or gfortran of a pipe, goes unnoticed.

## Cost

Counted: rank 0 lists its descriptors twice more per cut, and a snapshot has 8 more bytes.

## Test

Cases `regions-restore-loses-stdin-position` and `regions-restore-rereads-buffered-dev-stdin`. In
`regions-reopened-stdin-starts-at-first-byte`, the open in a step now must give the next record instead of a stop.
