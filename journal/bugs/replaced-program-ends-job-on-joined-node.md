# A replaced program ends the job on a node that joined later

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The restore ends with status 2 and the file's name. Only the agents that ran before the change hold the first version.

## Fix

Whenever a node joins or leaves, each agent stores the held files that were replaced in the staging directory. A node that has not
found a version takes that copy at its next restore. A leave counts too, so that a requested replacement finds the copy when it arrives.

Storing every file at the first epoch was rejected: each job would copy all its libraries. A step in the recovery protocol would close the
remaining gap, a restore that begins on a new node before the copy that its own join has caused is complete. That one still ends the job.

## Cost

Each agent reads the build id or the checksum of its held files once per change of the members, in the background.

## Test

Case `replaced-program-ends-job-on-joined-node`.
