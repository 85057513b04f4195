# A directory lost its group

## Found by
Tester of files.

## Symptom
After a failure or a rename, files below a setgid directory got the user's primary group.

## Cause
A directory got its group only at the job's end, and a rename copied only the mode.

## Fix
A directory is published with its group, and a rename copies the inherited attributes.

## Cost
None.

## Test
The case `directory-group-lost`.
