# A worker without the wrapped program ends the job

## Found by

Tester of the core.

## Symptom

At the start one worker lacks the program that `env`, a wrapper script or `python3` runs. The job ends with that
command's status, 127 for `env`, although a spare is idle.

## Cause

`classify_exit` treats status 126 or 127 without a session as a fault of the node only after generation 0.

## Fix

Before the first epoch, the coordinator compares the workers. If all report that status, the job ends with it at once. Otherwise
it waits one failure timeout for the others, and replaces the worker. A failure that follows the rank to its next node is the program's.

## Cost

If only some ranks' command is missing, as in one section of the colon form, the job ends after one replacement.

## Test

The case `worker-without-wrapped-program-ends-job`.
