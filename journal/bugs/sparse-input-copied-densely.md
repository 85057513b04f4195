# The working copy of a sparse file filled the disk

## Found by
Tester of open leads.

## Symptom
An update of 8 bytes in a sparse file of 1 GiB failed on a file system of 256 MiB.

## Cause
`io::copy` writes holes as zeros.

## Fix
`copy_content` skips holes with `SEEK_DATA` and `SEEK_HOLE`.

## Cost
None.

## Test
The case `sparse-input-copied-densely`.
