# An edit in the clock tick of the program's write is lost

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and the user change one file of that user, with equal lengths and times. The user's edit was overwritten,
with status 0.

## Cause

A published file with the length and the time of the working copy passed for the job's own publication.

## Fix

In that state the seal and a refresh compare the content, and report a conflict. Left: an edit that gets that time after
the seal, or that keeps the length and the time of the file that it edits.

## Cost

One comparison of a file whose published version has the length and the time of its changed copy.

## Test

Case `simultaneous-edit-of-own-file-lost`.
