# A job in a copied directory removed the original's staging

## Found by

Tester of the operator's tools.

## Symptom

A restart on another file system was missing, with status 0.

## Cause

The copied job looked dead, and its links led to the remote staging directories of the live one.

## Fix

The first agent records the launch directory, the job's directory and the environment in the staging directory, with
mode 600. Ending a job in a copy leaves remote staging directories alone, and its publication is not completed if it has
any.

## Cost

A job directory that is moved to another file system leaves its remote staging directories behind.

## Test

The case `copied-job-state-removes-live-staging`.
