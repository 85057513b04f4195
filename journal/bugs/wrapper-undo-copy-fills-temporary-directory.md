# The undo log filled a temporary directory

## Found by

Tester of the file fixes.

## Symptom

A script that replaced an earlier job's large file failed without any fault.

## Cause

The log copied each file that a script removed.

## Fix

It keeps at most 4 MiB per rank for changes before `MPI_Init`.

## Cost

Larger changes of existing files before `MPI_Init` are not undone.

## Test

The case `wrapper-undo-copy-fills-temporary-directory`.
