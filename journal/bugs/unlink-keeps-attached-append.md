# `unlink-keeps-attached-append`

## Found by

Tester of the command fixes.

## Symptom and cause

- Class: WRONG (status 0). The open part of listing-detaches-output-path; see its journal file. After a listing, unlink of an APPEND path does not discard its bytes.

## Fix

Each marker records what its attachment did, and a `CREATE` keeps a hard link to the working copy that it replaces. A
marker without its segment is undone with all later ones, in reverse order, and those are attached again. A changed mode
of an `APPEND` reaches the file if that segment has created it, as it does without a listing. A discarded `CREATE` leaves
the older file, as in release 0.3.0.

## Cost

One hard link per attached `CREATE` of a staged file, whose older content stays until the segment is folded. Not measured.

## Test

Cases `unlink-keeps-attached-append` and `output-path-derived-and-unlinked`.
