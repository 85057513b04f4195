# Verify without staging writes through links

## Found by

Tester of fixes.

## Symptom

verify --no-stage-relative-paths. (1) The program runs 'cp -a restart copy' (also -d, -P, -r) on a read-only restart,
makes the copy writable and writes it; or it runs chmod u+w on the restart itself. (2) It writes to 'latest', a link
whose absolute target is in the launch directory (ln -s $PWD/...), or below such a link to a directory.

Expected: The user's restart stays. Got: it is overwritten, and verify says OK.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 fail only variant 2..

## Cause

verify/src/launch_copy.rs, list_originals: a read-only file becomes a symbolic link to the original, which cp -a copies
as a link, and an absolute target still leads into the real launch directory. Also, two hard links of one input become
independent copies, so a correct program that writes one and reads the other fails (seen once, no case).

## Fix

The copy has every file that the user owns or may write, with its hard links, and an absolute symbolic link into the
launch directory leads to the copy.

## Cost

Read-only inputs in the launch directory now need space in the copy.

## Test

Case `verify-without-staging-writes-through-links`, and `writes_through_links_reach_only_the_copy`.
