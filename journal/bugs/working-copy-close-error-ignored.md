# A deferred write error damaged a working copy

## Found by
Review of file errors.

## Symptom
Zeros were read from an input, and published, with status 0.

## Cause
Dropping a `File` discards the result of `close`, and only NFS was synced.

## Fix
`flush_writes` closes a duplicate and checks the result. Copies are also synced on every network file system.

## Cost
A sync per working copy on Lustre and the other parallel file systems; not measured.

## Test
The case `working-copy-close-error-ignored`.
