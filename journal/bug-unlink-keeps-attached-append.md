# `unlink-keeps-attached-append` (open)

## Found by

Tester of the command fixes.

## Symptom and cause

- Class: WRONG (status 0). The open part of listing-detaches-output-path; see its journal file. After a listing, unlink of an APPEND path does not discard its bytes.

## Fix

None has been attempted.

## Test

Case `unlink-keeps-attached-append`, which is expected to fail.
