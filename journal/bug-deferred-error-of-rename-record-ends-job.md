# Deferred error of rename record ends job

## Found by

A random sample of `file-error-reaches-program`.

## Symptom

The agent's write of the record of a directory rename fails, and the file system reports that only at the close. The job
ends with "expected two names".

## Cause

By the symptom, the agent does not check the close of that record.

## Fix

Open, and not yet attempted.

## Test

The case `deferred-error-of-rename-record-ends-job`, which is expected to fail.
