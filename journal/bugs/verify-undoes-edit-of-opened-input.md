# `respare verify` undid an edit of a file that its run had only opened

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A run opened a temporary or unprotected input with `O_RDWR`, as Fortran does, and the user edited it. The restore took every
difference from the original for the run's.

## Fix

Such an `open` starts a log, which any write of the run empties; see rollback-undoes-concurrent-cache-append.md. A file whose logs
are unused stays as it is. A rollback within the run still undoes the edit of a temporary file.

## Cost

Under `verify`, two more system calls per write to a file; not measured.

## Test

Case `verify-undoes-edit-of-opened-input`.
