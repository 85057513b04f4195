# Markers of archived files exhaust inodes

## Found by

Tester of real models.

## Symptom

No fault. The program writes 2,000 files in batches of 40, and an archiver moves each published batch away. The file
system, like a quota, has 1,500 inodes.

Expected: status 0, since at most 90 files exist at once. Got: 1,230 markers in `.respare` after 30 batches, ENOSPC, and
status 1 after `--unrecoverable-timeout`.

Frequency on 4d09dfa5: 4 of 4; control 0 of 2.

## Cause

`publish_identities` in crates/node/publisher/src/identity.rs writes a symbolic link in `identities/` for each published
name, and only the program's own removal deletes it. Without an archiver, the job therefore needs twice the inodes of
its output, all markers in one directory: MITgcm had 1,488 for 1,504 files. The manual names no such cost.

## Fix

The identities of published names are in a logarithmic number of tables (`publisher/src/identity_tables.rs`); see
[staging-footprint-design.md](../staging-footprint-design.md).

## Cost

One synced file per publication with a new name, in place of a link and a rename per name. Each agent caches about 50 bytes per
published name. Counted.

## Test

Case `markers-of-archived-files-exhaust-inodes`, and `reader_follows_random_publications_in_a_logarithmic_number_of_files`.
