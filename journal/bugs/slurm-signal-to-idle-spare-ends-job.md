# A signal to one agent under Slurm ended the job

## Found by

A tester.

## Symptom

`scancel --signal=INT` of a spare's job killed every rank.

## Cause

The fix of `slurm-signal-other-than-usr-or-term-kills-agents` forwarded INT, HUP, QUIT, XCPU and ALRM from any agent.

## Fix

Like SIGTERM, these reach the ranks only if most shard holders have them, or more than a stripe can lose. Otherwise the
receiver leaves after 4 failure timeouts. Once the job has forwarded a number, any agent can repeat it, so a late copy
ends no node.

## Cost

None.

## Test

The case `slurm-signal-to-idle-spare-ends-job`.
