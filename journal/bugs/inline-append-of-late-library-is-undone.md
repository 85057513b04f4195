# Inline writes after 192 libraries (no bug)

## Found by

The list of known issues; reproduced by a developer.

## Symptom

None. The known issues said that such writes escape a rollback.

## Cause

The ranges of later libraries get the same test for writes as single sites (`emit_call_test`).

## Fix

None needed. The case passes on the unchanged build, whether the file is opened before or after the libraries are loaded.

## Test

Case `inline-append-of-late-library-is-undone`.
