# A wrapper's short command ends the job if it has inherited a log

## Found by

The developer of the fix in restore-repeats-wrappers-own-removal.md. Without a kill, that case failed in 1 of 40 runs before any change.

## Symptom

With `exec 5> log; model 5>&- & rm f; ...`, the job can end with status 2: "a background process of rank 0 is writing".

## Cause

`rm` inherits the descriptor, and its call waits for the round. The seal then finds a process that holds a staged file which the rank does not hold.

## Fix

Open. An attempt made the seal wait 2 s for each descendant of a wrapper, as it does for a monitor. It failed, and was undone: the command
waits for the same agent. Exempting every file that a wrapper holds would also admit a real background writer, whose output a restore repeats.

## Test

The case `wrapper-command-with-inherited-log-ends-job`, which is expected to fail.
