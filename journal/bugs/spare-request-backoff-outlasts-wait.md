# The delay of a spare request outlasts the wait for a node

## Found by

A reader of the code, as a lead.

## Symptom

After four failures of `--spare-command`, a job that lost a further worker ended with status 3 without another request,
although the command worked again.

## Cause

The delay doubled up to 1,023 failure timeouts, whatever the job was waiting for.

## Fix

While the job lacks a node for its ranks, the delay is at most a tenth of `--unrecoverable-timeout`.

## Cost

By default, one failing command in 3 minutes during that wait.

## Test

Case `spare-request-backoff-outlasts-wait`.
