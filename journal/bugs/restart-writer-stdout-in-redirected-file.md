# A restart writer's lines reached a redirected stdout

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
The log had one extra line per epoch.

## Cause
Discarding only relabeled the stdout pipe.

## Fix
A redirected stdout leads to `/dev/null` while the program writes its restart files.

Left: Other files that the restart writer changes, a redirected stderr included, are still published.

## Cost
A few system calls per epoch.

## Test
The case `restart-writer-stdout-in-redirected-file`.
