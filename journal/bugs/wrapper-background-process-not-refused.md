# An epoch saved the half-written file of a script's background process

## Found by

Tester of images.

## Symptom

After a node failure the file had 16 of 40 lines, or repeated ones.

## Cause

Cuts exempted the script's children, whatever they wrote.

## Fix

The agent records which processes of a script change staged or temporary paths. Cuts and restores wait for
them for up to 5 s. An unbounded wait was tried first: it ended jobs with a monitor with status 2, which the
case `wrapper-monitor-allows-epochs` now covers.

Left: a writer that runs longer, or that makes its first change only after a restore, can lose or repeat writes.

## Cost

A monitor delays the first epoch of a job, and each restore, by 5 s.

## Test

The case `wrapper-background-process-not-refused`.
