# A rank stayed in a lost generation's working directory

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
The job ended just after a recovery.

## Cause
`set_current_dir` was skipped, because the translated name was unchanged.

## Fix
It follows every rollback. A rank with a descriptor of a staged directory is relaunched.

## Cost
One chdir per rollback.

## Test
The case `rollback-keeps-old-working-directory`.
