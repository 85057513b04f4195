# `verify` split a hard link that a run had replaced

## Found by

The list of known issues.

## Symptom

A run removes or replaces one of two links in a temporary directory. The name returns as a separate file, and the other keeps the run's writes.

## Cause

The store had only a copy.

## Fix

`keep_linked_inode` keeps a hard link from the removal until the restore. Cost: the run sees one more link in `st_nlink`.

## Test

The case `verify-splits-replaced-hard-link`.
