# Interrupted job leaves link to output

## Found by

Tester of files.

## Symptom

A job is interrupted (SIGHUP here) in the interval after the publication of a closed output of over 16 KiB. The next job
runs `gzip` on that file.

Expected: `history.txt.gz` and gzip's status 0, as under mpiexec. Got: "gzip: history.txt has 1 other link -- file
ignored"; the job ends with status 0 and leaves `history.txt`.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`keep_unpublished_output` in crates/node/publisher/src/claim.rs keeps all of `files/`, including the sealed working
copies that are hard links of published files. The link stays for good, and later jobs take it for one of the user's.

## Fix

The publisher removes the working copy directly after its step, also in a late completion, so none is left for
`unpublished/files`. See [the design](../published-inode-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `interrupted-job-leaves-link-to-output` and `published_files_have_one_link_once_their_marker_appears`.
