# Rollback of large temporary hard link ends job

## Found by

The fix of [bug-rollback-splits-large-temporary-hard-link.md](bug-rollback-splits-large-temporary-hard-link.md), whose remainder it is.

## Symptom

A temporary file has two names before the job, and over an eighth of the free space. A rank appends to one name, and its
node dies.

Expected: status 0, and each of the 60 lines once under both names. Got: status 1 with a message that names the file, which keeps
the 20 lines of the lost steps.

## Cause

The undo log saves no copy of such a file, only its revision. `InodeHistory::check_uncopied_version` ends the job if the file has
changed since and has several names, because a restore by name would separate them.

## Fix

Open. If the job has only appended, a truncation to the saved length could undo that without a copy.

## Test

Case `rollback-of-large-temporary-hard-link-ends-job`, which is expected to fail. The rank makes no MPI call between
its lost appends and the kill, and `--step-timeout` prevents a forced cut, so no epoch can save those appends.
