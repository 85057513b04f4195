# Discarded private file mapping reads zeros

## Found by

Tester of memory.

## Symptom

A program maps an input with MAP_PRIVATE, and releases the pages with MADV_DONTNEED after each use. The program removes
the mapped input, or the user changes its mode. One worker is killed.

Expected: sum=1048576, as without the kill. Got: sum=0 with status 0 and no warning. The same happened for an input that
the user removed or hard-linked, and for one that was delivered outside the launch directory after the rank's start.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/capture.rs `find_backing` returns None for a file that is superseded, or whose `st_ctime` is after
the rank's start (mapped_file.rs `identify_file`). kernel-state's `capture_private` maps no file again, so `add_mapping`
restores it as anonymous memory (`Backing::Zeros`), where MADV_DONTNEED gives zeros.

## Fix

Open. The finder proposes: restore such a mapping as a private mapping of a memfd with the saved bytes, as for scratch
files. `mremap` to a larger length, and MADV_DONTNEED on a replaced executable or library, meet the same anonymous copy
(not run).

## Test

Case `discarded-private-file-mapping-reads-zeros`, which is expected to fail.
