# `scancel --signal=HUP` killed the agents

## Found by

Tester of Slurm and real programs.

## Symptom

Status 3, and no restart.

## Cause

Agents ended at every signal but USR1, USR2 and TERM.

## Fix

An agent that `srun` has started also forwards HUP, INT, QUIT, ALRM, XCPU and URG. The launcher no longer ends agents
through SIGINT.

Left: In a one-node job, HUP, INT, QUIT, XCPU and ALRM still end the job without a restart; real-time signals are not
forwarded.

## Cost

None.

## Test

The case `slurm-signal-other-than-usr-or-term-kills-agents`.
