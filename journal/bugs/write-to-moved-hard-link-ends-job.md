# A write to a moved hard link ends the job

## Found by
The review of [weakened tests](../weakened-tests.md).

## Symptom
The program moves one of two hard links from a temporary directory to the launch directory, and rewrites it. Under `mpiexec` both names
have the new content; under respare the job ends with status 2.

## Cause
The staged name has a copy. [The earlier fix](moved-temporary-hard-link-split.md) stops the job before a write would reach only one name.

## Fix
Open. One attempt was undone: it redirected the staged name to the temporary one, which lost the write if that name vanished
([lost-temporary-link-discards-writes.md](lost-temporary-link-discards-writes.md)).

## Test
The case `write-to-moved-hard-link-ends-job`, which is expected to fail. It is the form that `moved-temporary-hard-link-split` had before 21531aa5.
