# Slurm on finish lost with claimant

## Found by

Tester of Slurm.

## Symptom

The batch host crashes after `respare run` has claimed `--on-finish`. If another node has hung earlier, the launcher
waits up to 7 s for its `srun` between the claim and the start.

Expected: the command runs once. Got: it never runs, although all output is published. No agent is left to cancel the
Slurm job either, so it stays `RUNNING` until its time limit.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/slurm_launcher.rs, run_in_allocation claims before `interrupt_agents` and `end_steps`, and the agents
exit once the launcher has acknowledged their `Exit`.

## Fix

Open. The finder proposes: Claim directly before the start, and let one agent stay until the launcher has started the
command.

## Test

Case `slurm-on-finish-lost-with-claimant`, which is expected to fail.
