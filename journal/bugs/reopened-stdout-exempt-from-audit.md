# A reopened stdout overwrote its log after a restore

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
After `freopen` and a node kill, the log lacked all rows before the restored step.

## Cause
`O_APPEND` was set once, in `respare_init`, and the audit exempted the descriptor number for ever.

## Fix
Stdout and stderr are adopted at the first checkpoint call. Each cut sets `O_APPEND` again and saves a changed name.

For a closed stdout, see closed-redirected-stdout-ends-job.md.

## Cost
A few system calls per cut; not measured.

## Test
The case `reopened-stdout-exempt-from-audit`.
