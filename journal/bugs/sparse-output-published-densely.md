# `sparse-output-published-densely`

## Found by

Journal; reproduced by a tester as a part of `restore-changes-unlisted-kernel-state`.

## Symptom and cause

A sparse output that is open at a checkpoint is published with all its blocks allocated, and `SEEK_DATA` gives another offset after a
restore. `staging/src/sealer.rs` wrote every byte of the working copy to the sealed file.

## Fix

The first fix left a hole for each 4 KiB of zeros in the sealed copy of a whole file. Patches and inline content still filled holes, and written zeros
became holes. Now every sealed file has exactly the holes of its ranges of the working copy, and such content is never inline. After the last version,
the publisher punches those holes (`publisher/src/holes.rs`). A block whose holes differ counts as changed, although its checksum is equal.

A list of holes in the plan would have needed a new format. An append cannot skip a hole, since `O_APPEND` protects other writers' bytes.

A hole in the last, partial page stays allocated if another process may have the file open for writing, since the punch would reach beyond its end.

## Cost

One `fstat` per copied file and one `open` per published one. A sparse file costs a comparison with zeros, and two `lseek` calls per block with a page
of zeros. Not measured.

## Test

The case `sparse-output-published-densely`, and `published_file_has_the_holes_of_its_working_copy`.
