# `renamed-hard-link-keeps-old-content`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of existing-hard-link-split.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: The program rewrites a file that has a second hard link, and renames it. The other name must have the new
- content. CONTROL=1 omits the rename.
- Expected the new content in `latest`; got status 0 and the old content.
- Cause: see journal/bugs/existing-hard-link-split.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The other names of a file cannot be enumerated, so a rename, or the removal of a changed working copy, gives the published file a
private link in the staging directory. The seal publishes the content in place under that name, and each new name as a link to it.
One name at a time holds the working copy, and calls on the others, now also `chmod` and reads of the job's own output, are
redirected to it.

The publisher records the last revision that it has given such a file. Without that, removing one name after a write through
another ended the job with a false conflict. A first version did not record it when it made a link; the file-operations campaign,
with hard links added to its initial files, showed the same false conflict.

## Cost

One more marker lookup for each open or `stat` of a working copy. A changed file with several links is copied up to three more
times when it is renamed or removed. Its private link adds 1 to `st_nlink` and keeps its space until the job ends. The other names
get the content only at the rename or removal. None of this was measured.

## Test

Case `renamed-hard-link-keeps-old-content`. Case `hard-links-split-across-epochs` adds other orders and a node failure.
