# The 41st restore failed with ELOOP

## Found by

Tester of images.

## Symptom

The program could not open a file in its `mktemp` directory.

## Cause

Each restore added a link to a chain.

## Fix

The directory itself now has the rank's name while the rank runs, and the script's new name is the link. At
the rank's exit they change places. No image saves that link.

## Cost

None known.

## Test

The case `wrapper-directory-link-chain-eloop`.
