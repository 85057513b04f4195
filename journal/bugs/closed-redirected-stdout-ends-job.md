# Closing a redirected stdout ended the job under regions

## Found by

The developer of the parent fix.

## Symptom

Status 2 at the next checkpoint.

## Cause

A cut could save only the name of a staged file for the stream.

## Fix

A stream that is closed or leads to `/dev/null` is saved as `/dev/null`, and restored so. A Rust rank with such a stream is
relaunched instead of rolled back in place.

For other targets see stdout-redirected-back-ends-job.md.

## Cost

None.

## Test

Case `closed-redirected-stdout-ends-job`.
