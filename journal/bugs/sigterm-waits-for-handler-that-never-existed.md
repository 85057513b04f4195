# SIGTERM waits for a handler that the program never had

## Found by

The remainder of an earlier fix.

## Symptom

A program without a SIGTERM handler computes on for up to two checkpoint intervals after that signal, so a scheduler
kills it before its last files are published. It needs regions after a take-over, or a recovery of the only worker.

## Cause

Only a surviving node knew that a rank had no handler. Without one, every rank waited for a handler that the rollback
might have undone.

## Fix

An epoch of regions records which ranks have had a handler (`PartLabel::TerminationHandlers`). Only those get two
intervals; the others get twice the undone time, as images do. The only worker of a job has no survivor to tell what the
undone work did, so it waits at most 10 s more than a failure timeout for a handler that it has never seen.

A handler that is first installed in the undone work, and later than that wait after the restore, is missed. The rank
then dies as a plain run would at that point, and its files are published.

## Cost

One read of `/proc/PID/status` per rank and epoch with regions, until a handler is found (counted). The manifest has a
new label.

## Test

Case `sigterm-waits-for-handler-that-never-existed`.
