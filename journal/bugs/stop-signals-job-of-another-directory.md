# `stop` reached the job of another directory

## Found by

Tester of the operator's tools.

## Symptom

An unrelated job ended with 143.

## Cause

Any agent at the recorded addresses was accepted.

## Fix

A command compares each agent's job with the directory's last claim before it sends a request, and refuses a copied
directory.

## Cost

One more round trip per request.

## Test

The case `stop-signals-job-of-another-directory`.
