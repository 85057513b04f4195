# Another command took over a live job's publication

## Found by

Tester of the operator's tools.

## Symptom

A write conflict lost the version of a job that had status 0.

## Cause

Every command completed all pending publications, and a late publisher only warns of conflicts.

## Fix

Only the publication of a job without live agents is completed.

Left: On a network file system, a job whose agents are all suspended for 15 s in a publication still counts as dead.

## Cost

A command that finds pending plans waits up to 3 s, and up to 18 s on a network file system.

## Test

The case `concurrent-start-suppresses-write-conflict`.
