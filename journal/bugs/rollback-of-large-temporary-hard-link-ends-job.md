# Rollback of large temporary hard link ends job

## Found by

The fix of [rollback-splits-large-temporary-hard-link.md](rollback-splits-large-temporary-hard-link.md), whose remainder it is.

## Symptom

A temporary file has two names before the job, and over an eighth of the free space. A rank appends to one name, and its
node dies.

Expected: status 0, and each of the 60 lines once under both names. Got: status 1 with a message that names the file, which keeps
the 20 lines of the lost steps.

## Cause

The undo log saves no copy of such a file, only its revision. The rollback ended the job if the file had changed since
and had several names, because a restore by name would separate them.

## Fix

If all that follows the saved length consists of the job's logged appends, the rollback truncates the file
(`InodeHistory::truncate_appends`). After any other change it still stops.

## Cost

Counted: the rollback reads the appended bytes once.

## Test

Case `rollback-of-large-temporary-hard-link-ends-job`.
