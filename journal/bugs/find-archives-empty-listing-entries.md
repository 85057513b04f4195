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

The listings are in the RAM directory; see [staging-footprint-design.md](../staging-footprint-design.md).

## Cost

One tmpfs inode per listed entry and worker, until 30 s after the listing; counted.

## Test

Case `find-archives-empty-listing-entries`, and `open_directory_has_the_file_system_of_its_path` for the side effects.
