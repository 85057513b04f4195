# `respare verify` kept its run's `posix_fallocate` of a user's file

## Found by

A tester of the fix in verify-undoes-edit-of-opened-input.md, which caused it.

## Symptom and cause

The temporary file stayed padded with zeros. glibc makes that function's system call inline, so the file's log stayed unused, and
`verify` took the change for another process's.

## Fix

The preloaded library wraps `posix_fallocate`, which invalidates the log.

## Cost

A few system calls per call; not measured.

## Test

Case `verify-keeps-preallocation-of-user-file`.
