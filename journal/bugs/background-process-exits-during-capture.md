# A process that ended during a cut lost its last file

## Found by

Tester of images.

## Symptom

Scratch files were missing after a restore, with status 0.

## Cause

The cut listed the files before it looked for children and background processes.

## Fix

It looks for them first.

## Cost

None known.

## Test

The case `background-process-exits-during-capture`.
