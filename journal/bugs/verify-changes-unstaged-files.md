# `verify --method kill` changed unstaged files silently

## Found by

Tester of the operator's tools.

## Symptom

A file in `$TMPDIR` grew with each run, and the report did not name it.

## Cause

The method never asked which unstaged paths were written.

## Fix

The report lists them as changed and not compared. Undoing the changes was not attempted.

They are now also restored; see journal/bugs/verify-changes-temporary-file.md.

## Cost

None.

## Test

The case `verify-changes-unstaged-files`.
