# A large mapped scratch file of another rank could not be restored

## Found by

Tester of images.

## Symptom

The first failure ended the job with status 2.

## Cause

Images identified the file by its time, and the repeated script's copy has another.

## Fix

A file that has only its time for an identity is a scratch file if any rank of the host has changed it.

## Cost

One image per host holds it.

## Test

The case `mapped-scratch-file-of-other-rank-unrestorable`.
