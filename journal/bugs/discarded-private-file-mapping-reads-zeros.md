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

A restore moves the unmodified pages of such a mapping into a memfd, and maps that privately (`lower-half/src/memory/file_copy.rs`).

Left: a page that the program has modified before the cut and discards after a restore shows zeros, since the image lacks the file's
version of it. So do all pages of a mapping that is longer than `ulimit -f`.

## Cost

Counted: a restore copies those pages a second time.

## Test

The case `discarded-private-file-mapping-reads-zeros`.
