# A take-over omits the stdout that a pipe's reader held

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

With `respare run | sort` and a crash of the batch host, the two jobs printed 83 of 120 lines.

## Cause

A completed write to the pipe counts as printed.

## Fix

Open. A pipe does not tell what its reader has stored. Printing that text again would repeat it for every other reader. The job directory stays, with the complete logs.

## Test

The case `slurm-take-over-omits-stdout-in-pipe`, which is expected to fail.
