# Agents used another user's job directory

## Found by

A tester.

## Symptom

With the same `--seeds`, a second user's job was refused, or wrote its stdout to the first user's log.

## Cause

The name depended only on the seeds, and an existing directory was accepted.

## Fix

If another user owns it, the name gets the user id. The first name stays, because earlier jobs' records have it.

Left: the owner of `.respare` can still close that directory to others.

## Cost

None.

## Test

The case `job-uses-other-users-job-directory`.
