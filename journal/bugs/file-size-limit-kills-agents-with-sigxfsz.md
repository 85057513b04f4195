# A soft `ulimit -f` killed the agents

## Found by

Tester of Slurm and real programs.

## Symptom

The agents died once the state exceeded the limit; status 3.

## Cause

`RLIMIT_FSIZE` applies to memfds.

## Fix

An agent raises its soft limits on file sizes and address space, gives the ranks the original ones, and ignores SIGXFSZ,
so that a hard limit is an allocation error.

## Cost

None.

## Test

The case `file-size-limit-kills-agents-with-sigxfsz`.
