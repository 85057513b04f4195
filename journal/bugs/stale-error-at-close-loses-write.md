# Stale error at close loses write

## Found by

A random sample of `file-error-reaches-program`, with more commands in its script.

## Symptom

A write to an output fails with `ESTALE`, and only the close reports it. A script that ignores the status of `dd` or `find` ends
with status 0 and a file that lacks those bytes.

## Cause

`ESTALE` is the program's result if another host has removed the file, which `is_only_file_stale` tests with `fstatfs`. After a
close that call always fails, so every such error counted as a removal.

## Fix

`check_failed_close` reports the error if the path still leads to the inode that the descriptor had.

## Cost

One `fstat` per close of a writable file, by count.

## Test

The case `stale-error-at-close-loses-write`.
