# A replayed signal killed a rank before its late handler

## Found by

Journal.

## Symptom

After a rollback, a signal that the program had handled ended it.

## Cause

The wait for the handler assumed that a rollback undoes at most one checkpoint interval. A program without MPI calls
saves no epoch, and loses more.

## Fix

Each node measures the age of the saved epoch at the rollback, and waits twice that time if it exceeds the interval.

Left: a spare that has joined after that epoch knows only a part of its age, and repeated work can be more than twice as
slow. The limit of 256 rollbacks for direct signals stays, since nothing else ends a program that signals its own
process group.

## Cost

After a rollback, a program without a handler can die later of its signal.

## Test

The case `replayed-signal-precedes-late-handler`.
