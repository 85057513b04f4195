# Slurm drained watcher keeps first job

## Found by

Tester of Slurm.

## Symptom

The first job has lost its batch host. A node is drained and switched off, and later a second job takes the program
over.

Expected: the first job is cancelled. Got: it stays `RUNNING` with all its nodes and no agent, until its time limit.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/agent/ending.rs, end_agent elects the drained agent as the watcher, and it stays on the drained node.
orphans::elect_watcher has one permanent file for all unfinished states, so no agent is elected at the take-over.

## Fix

A drained agent no longer becomes a watcher, and the second command cancels the first job. See
[launch-end-design.md](../launch-end-design.md).

## Cost

One thread in the second command, which queries Slurm every 30 s until the first job has ended.

## Test

Case `slurm-drained-watcher-keeps-first-job`.
