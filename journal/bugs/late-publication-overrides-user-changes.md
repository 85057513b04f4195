# A killed job's publication undid the user's preparations

## Found by
Tester of the operator's tools.

## Symptom
After the user had removed all output, the next run continued the old experiment. After a hand-written pointer, it removed the
restart that the pointer named.

## Cause
The late completion decided name by name, and took no missing file for a conflict.

## Fix
It first inspects all names. If a file that it has yet to change is gone, or all that it had published, the rest stays unpublished
for good, with a warning; the files are then as after a crash of the plain program. If a file was changed, it skips its removals.
Refusing to start was rejected, since it would stop a chain of jobs whose output a consumer moves.

## Cost
One lookup per name in a late completion.

## Test
The case `late-publication-overrides-user-changes`.
