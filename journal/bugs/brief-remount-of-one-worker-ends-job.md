# A brief remount of one worker ended the job

## Found by

Tester of the parent fix.

## Symptom

Status 1, although the job survives the permanent loss of that mount.

## Cause

The next probe cleared the fault before the coordinator had confirmed it, and the node's error remained.

## Fix

A fault that is found before an error stays reported for 5 failure timeouts, so the worker is replaced.

## Cost

Such a remount costs a spare.

## Test

Case `brief-remount-of-one-worker-ends-job`.
