# A handle of a renamed or removed directory prevented every restore

## Found by

Tester of files.

## Symptom

The recovery ended with status 2, since a saved directory did not exist.

## Cause

The cut saved the kernel's path, which keeps the old name.

## Fix

The cut asks the agent for the current name. A descriptor of a removed directory is restored as one of another removed
directory. A removed working directory postpones the cut, as it did after its publication.

## Cost

One request to the agent at each cut for each open directory, and for a working directory other than the launch
directory; not measured.

## Test

Case `removed-directory-handle-unrestorable`.
