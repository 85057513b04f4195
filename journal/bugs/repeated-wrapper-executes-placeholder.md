# A repeated wrapper executed the placeholder of a large outside program

## Found by
Tester of a batch of fixes.

## Symptom
`Exec format error`, or a failed `dlopen`, after the job had replaced that program. A regression of the fix of
`repeated-wrapper-sees-later-large-outside-file`.

## Cause
Only an `open` for reading bypassed the placeholder.

## Fix
A program or library never gets a placeholder, but a copy, as in `chmod-then-execute-ends-restore`.

## Cost
A copy of each large outside program that the job changes. Not measured.

## Test
The case `repeated-wrapper-executes-placeholder`.
