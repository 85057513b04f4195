# Grown private file mapping ends job after restore

## Found by

Tester of fixes.

## Symptom

A rank maps the start of a removed temporary file privately, closes the descriptor, and grows the mapping with mremap
after a restore.

Expected: the rest of the file. Got: SIGBUS in each generation, and status 135.

Frequency: 3 of 3; control 0 of 2.

## Cause

`map_file_copy` (lower-half/src/memory/file_copy.rs) sizes the memfd to the saved pages, so the grown part lies beyond
its end. 4d09dfa5 restored anonymous memory: right for a sparse file as here, but silently wrong if the rest of the file
has data. So the new behavior is the safer one.

## Fix

A cut also saves the rest of such a file (`lower-half/src/memory/file_tail.rs`), and the restore appends it to the memfd. No descriptor or name
need lead to the file, so the cut grows the mapping's last page with `mremap`, reads what follows, and moves the page back. Pages of zeros are
omitted, and so are the files that have an executable mapping.

Left: the tails of a process are limited to 16 MiB in all, because every cut reads them and a read allocates the holes of a tmpfs. A mapping
without its tail still gets SIGBUS beyond its old end.

## Cost

Counted: about 20 system calls per such mapping and cut, and the read of up to 16 MiB. The description of an image has a new field.

## Test

Case `grown-private-file-mapping-ends-job-after-restore`. It restores twice, and checks data in the tail and a modified last page.
