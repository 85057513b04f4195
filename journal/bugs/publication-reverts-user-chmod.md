# Publication reverted the user's chmod

## Found by
Tester of the operator's tools.

## Symptom
A directory and a log that the user had made private became readable again.

## Cause
Every patch, and the job's end, applied the working copy's mode.

## Fix
A change has the attributes that the program saw before it, and only those that differ are published. A directory gets its mode
and group with its epoch; the job's end only takes away the owner's permissions.

## Cost
One marker lookup per sealed file; not measured.

## Test
The case `publication-reverts-user-chmod`.
