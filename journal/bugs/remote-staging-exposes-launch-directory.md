# Removing a scratch directory deleted the launch directory

## Found by

Tester of files.

## Symptom

`rm -rf` of a scratch directory on a second file system deleted every file of the launch directory, with status 0.

## Cause

A directory with a remote staging directory was listed by the kernel if it was temporary, or if a new generation had not
staged its parent. `rm` descended into `.respare-JOB`, whose `generation-G/files` was translated to the launch
directory.

## Fix

Three independent changes: a directory that holds `.respare-JOB` or has a tombstone is always staged, so it is listed
through a view; `.respare-JOB` and its parts above the staging directory give `ENOENT`; and a remote working copy is
translated only to a name below its anchor. An outside directory that exists only in the staging area is now staged in
every position of a path.

## Cost

Up to three more lookups for each component of an outside path; not measured.

## Test

Case `remote-staging-exposes-launch-directory`.
