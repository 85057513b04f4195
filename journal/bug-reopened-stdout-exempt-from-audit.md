# A reopened stdout overwrote its log after a restore

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
After `freopen` and a node kill, the log lacked all rows before the restored step.

## Cause
`O_APPEND` was set once, in `respare_init`, and the audit exempted the descriptor number for ever.

## Fix
Stdout and stderr are adopted at the first checkpoint call. Each cut sets `O_APPEND` again and saves a changed name.

Left: A rank that closes a redirected stdout in mid-run, or points it at something other than an output file, is refused at the checkpoint.

## Cost
A few system calls per cut; not measured.

## Test
The case `reopened-stdout-exempt-from-audit`.
