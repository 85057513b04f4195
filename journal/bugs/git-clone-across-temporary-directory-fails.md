# `git clone` from or into a temporary directory failed

## Found by

The list of known issues.

## Symptom

`fatal: hardlink different from source`, if both directories are on one mount.

## Cause

git compares the inode numbers after each `link`. A link between a staged and an unstaged name is a copy with its own number.

## Fix

`identity/last_link.rs`: the new name shows its source's numbers to the process that has made it, until that opens a file. A lasting identity was rejected: the kernel
reuses the source's number after `link` and `unlink`, so `cp` would take two files for one, and the agent does not see the `stat` of an unstaged name.

Cost: two `lstat` calls per link. Left: another process, or a later `stat`, sees different numbers.

## Test

The case `git-clone-across-temporary-directory-fails`.
