# Sparse extension fills disk

## Found by

Tester of files.

## Symptom

A published sparse file with three blocks of data grows by a hole of 128 MiB, as a direct-access file does by a write of
a far record. The file system has 64 MiB, and no fault.

Expected: status 0 and a file of a few KiB on disk, as under mpiexec. Got: the publisher fills the disk with zeros, and
the job ends with status 1 after `--unrecoverable-timeout`; the published file keeps 63 MiB of them.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`patch_file` in crates/node/publisher/src/patch_writer.rs appends every block, also those of holes, and `publish_holes`
punches the holes only after the last step of that name.

## Fix

`patch_file` extends the file with `ftruncate` over each block that is a hole in the sealed content, and reads it back to detect
another writer (`Appender::append_hole`).

## Cost

One `ftruncate` and one read per 64 KiB of a hole, in place of a write. Counted.

## Test

Case `sparse-extension-fills-disk`.
