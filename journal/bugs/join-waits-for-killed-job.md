# `--join` waited for a killed job

## Found by

Tester of the operator's tools.

## Symptom

The spare never joined the next job.

## Cause

It chose the only unfinished job directory, once.

## Fix

It searches until it finds a job with a live agent.

## Cost

None.

## Test

The case `join-waits-for-killed-job`.
