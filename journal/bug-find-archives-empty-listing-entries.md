# Find archives empty listing entries

## Found by

Tester of files.

## Symptom

The program lists its directory once (`opendir`, `ls` or a glob). Later the user archives finished, published outputs
with `find . -name 'history.*.txt' -exec mv {} ARCHIVE \;`. There is no fault.

Expected: the archive has the 20 files, as under mpiexec. Got: `find` also meets an empty file of each name below
`.respare`, and `mv` replaces the archived output with it. The content is gone, and the job succeeds with no warning.
The plain command emptied 12 of 20 files on ext4, in 3 of 3 runs; the case fixes the order, and loses all 20.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`update_view` in crates/node/staging/src/path_calls.rs makes an empty regular file with the name of each entry in
`generation-G/view-W/`, which stays until the next listing or the end of the generation.

## Fix

Open. The finder proposes: Remove a listing once no process holds it, or keep the listings outside the launch directory,
such as in the RAM directory. `-exec cp` meets the same entries, and `unpublished/files` of an earlier job has old
versions under the outputs' names.

## Test

Case `find-archives-empty-listing-entries`, which is expected to fail.
