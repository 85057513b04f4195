# `verify` completed a killed job's publication

## Found by

Tester of the operator's tools.

## Symptom

The user's files changed.

## Cause

Each of its runs is a `respare run`.

## Fix

A run that captures its files skips that step.

## Cost

None.

## Test

The case `verify-completes-earlier-publication`.
