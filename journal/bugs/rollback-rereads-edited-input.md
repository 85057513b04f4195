# Repeated steps read the new content of an edited input

## Found by

Review of the manual.

## Symptom

The program reads and closes an input, you edit it, and a rank crashes before the next epoch. The result has the new content;
without the crash it has the old one.

## Cause

Inputs are read in place, and a rollback repeats the read.

## Fix

Open. The edit destroys the old bytes, so a fix needs a copy of each input on the shared file system before each first read of an
epoch, and the position among the repeated calls at which the edit came. The result is that of a plain run in which the edit came
earlier, and nothing that depended on the old content has been published. Not attempted.

## Cost

None.

## Test

Case `rollback-rereads-edited-input`, which is expected to fail.
