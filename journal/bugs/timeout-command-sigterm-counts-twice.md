# `timeout` interrupted the job

## Found by

Tester of the operator's tools.

## Symptom

`timeout D respare run` ended with 143 and no restart.

## Cause

`timeout` signals its child and then its process group, and `run` took the copy for a second SIGTERM.

## Fix

`run` ignores SIGTERM within 2 s of the first.

## Cost

A second SIGTERM counts only 2 s after the first.

## Test

The case `timeout-command-sigterm-counts-twice`.
