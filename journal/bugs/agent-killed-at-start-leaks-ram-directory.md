# An agent that was killed at its start left its RAM directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The directory stayed, with the copy of stdin.

## Cause

The process that removes it was started only after the wait for stdin.

## Fix

`respare agent` and a local `respare run` start that process directly after they create the directory.

Left: a kill between those two calls, or while the launcher of a Slurm job copies its stdin.

## Cost

None.

## Test

The case `agent-killed-at-start-leaks-ram-directory`.
