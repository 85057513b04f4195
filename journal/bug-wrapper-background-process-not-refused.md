# An epoch saved the half-written file of a script's background process

## Found by

Tester of images.

## Symptom

After a node failure the file had 16 of 40 lines, or repeated ones.

## Cause

Cuts exempted the script's children, whatever they wrote.

## Fix

The agent records which processes of a script change staged or temporary paths. A cut is refused while one
runs, and a restore waits for the repeated ones. Left: one that prevents every epoch for 10 s ends the job
with status 2, and a repeated one that makes its first change only after the restore is not awaited.

## Cost

No epoch while such a process runs.

## Test

The case `wrapper-background-process-not-refused`.
