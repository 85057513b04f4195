# A spare with other options or variables was accepted

## Found by

Tester of open leads.

## Symptom

Wrong or truncated results with status 0.

## Cause

The digest lacked three options, and the environment was not passed on.

## Fix

The digest has `--no-stage-relative-paths`, `--mpi-launcher` and `--unprotected-directory`. `--join` adopts the recorded
environment, except for variables that describe the host, the session or the scheduler.

Left: An agent that joins through `--seeds` keeps its own environment.

## Cost

The job's environment is stored in its staging directory.

## Test

The case `spare-with-other-options-accepted`.
