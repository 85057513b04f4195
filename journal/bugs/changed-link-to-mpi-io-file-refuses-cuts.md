# A program's change of a link to its MPI-IO file refused all cuts

## Found by

Tester of the clients.

## Symptom

The program opens a file with MPI-IO through a symbolic link, and then points that link elsewhere. Every cut is refused, with "removed or renamed".

## Cause

The file was known only by its unresolved path.

## Fix

That of [the restore through a changed link](restore-reopens-mpi-io-output-through-changed-link.md).

## Cost

None.

## Test

Case `changed-link-to-mpi-io-file-refuses-cuts`.
