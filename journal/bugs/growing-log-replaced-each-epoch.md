# A growing log got a new inode

## Found by
Tester of files.

## Symptom
`tail -f` stopped showing a log that was written without `O_APPEND`.

## Cause
The sealer replaced a file if over half of its blocks had changed.

## Fix
A file that has only grown, by up to 16 MiB, is extended in place, and so is a larger one that a local process has open. Patching
always was rejected: Fortran overwrites restarts without truncating them, and one node would write them for all ranks. On a
network file system, a file that more than doubles by over 16 MiB in one epoch is thus still replaced.

## Cost
Up to 16 MiB per growing file and epoch go through worker 0; not measured.

## Test
The case `growing-log-replaced-each-epoch`.
