# Grown private file mapping ends job after restore

## Found by

Tester of fixes.

## Symptom

A rank maps the start of a removed temporary file privately, closes the descriptor, and grows the mapping with mremap
after a restore.

Expected: the rest of the file. Got: SIGBUS in each generation, and status 135.

Frequency: see the last line; control (no kill) passes..

## Cause

`map_file_copy` (lower-half/src/memory/file_copy.rs) sizes the memfd to the saved pages, so the grown part lies beyond
its end. 4d09dfa5 restored anonymous memory: right for a sparse file as here, but silently wrong if the rest of the file
has data. So the new behavior is the safer one.

## Fix

Open. The finder proposes: None is simple, since the image lacks the rest of the file. Do not just enlarge the memfd,
which brings the wrong zeros back. Fail such an mremap with a message, and list it as a known issue.

## Test

Case `grown-private-file-mapping-ends-job-after-restore`, which is expected to fail.
