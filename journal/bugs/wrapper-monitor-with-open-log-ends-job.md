# `vmstat 1 > log &` in a wrapper script ends the job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

Cuts are refused while a background process holds a staged file open, and the job ends with status 2 after about 15 s.
0ff85c6 ended it at the first cut.

## Fix

Open; nothing was built. A restore starts the process again, at offset 0. Keeping the epoch's content lets it overwrite
the first samples, keeping its new file loses published ones, and appending corrupts the output of `gzip < a > b &`,
which the agent cannot tell from a monitor. Each turns a refusal into silent damage. The message names the alternative,
an `--unprotected-directory`.

## Test

Case `wrapper-monitor-with-open-log-ends-job`, which is expected to fail.
