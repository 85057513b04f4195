# A restore follows a new symbolic link

## Found by

The list of known issues; reproduced by a developer.

## Symptom

Another process replaces a temporary directory with a link during a restore, which then removes an input through it.

## Cause

The check of the ancestors and the change are separate calls on the path.

## Fix

Open.

## Test

Case `restore-follows-new-symbolic-link`, which is expected to fail.
