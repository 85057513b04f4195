# The copy of a killed job of release 0.3.0 was not recognized

## Found by

Review of the code; reproduced by a developer with a build of that release.

## Symptom

The next command in a `cp -a` copy rotated the original's outside restarts. In a `cp -r` copy, it skipped the epoch's appends.

## Cause

That release records neither its path nor the time of its claim.

## Fix

A job claims its directory before the program starts. A claim that was created after the last call of a pending plan is therefore a copy, and one that was
modified after it has lost its time. Both then take the paths of later releases. A move within one file system is still not noticed.

## Cost

Without birth times, as on NFS 3, `chmod -R` counts as a copy. An epoch of that release with outside paths then stays unpublished, with a warning.

## Test

The case `copy-of-oldest-release-is-not-recognized`, which has also passed with a build of 0.3.0 in `OLD_BUILD_DIRECTORY`.
