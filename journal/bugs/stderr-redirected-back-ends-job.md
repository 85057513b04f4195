# Pointing a redirected stderr back at its pipe ended the job under regions

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Status 2 at the next checkpoint.

## Cause

A cut had no name for that pipe.

## Fix

The library records the inode of its stderr when it is loaded. A cut saves such a stream as `/dev/stderr`, and a restore
duplicates the descriptor that the repeated initialization has kept of it.

Left: a redirected stream that then leads to another pipe or an unstaged file.

## Cost

One `fstat` per process.

## Test

Case `stderr-redirected-back-ends-job`.
