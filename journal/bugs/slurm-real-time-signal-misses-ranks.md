# A real-time signal from `scancel` did not reach the ranks

## Found by

Tester of the operator's tools.

## Symptom

`scancel --signal=34` killed all agents of a job on several nodes, and was lost in a one-node job.

## Cause

Agents and the signal step handled only the nine `FORWARDED_SIGNALS`.

## Fix

That list also has 34 to 64, SIGPWR and SIGVTALRM. The runtime in a rank uses only signal 33.

Left: SIGPROF, SIGIO, SIGWINCH and the signals of faults are not forwarded.

## Cost

Each agent under Slurm installs 33 more handlers; not measured.

## Test

The case `slurm-real-time-signal-misses-ranks`.
