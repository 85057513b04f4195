# A nonblocking stdout failed the job

## Found by
Review of file errors.

## Symptom
Stdout ended when its pipe was full, and the status was 1.

## Cause
`EAGAIN` was fatal.

## Fix
`BlockingWriter` polls and writes again, for `run`, `agent` and the results of commands.

## Cost
None.

## Test
The case `nonblocking-stdout-fails-job`.
