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

Open. The finder proposes: Let the second command cancel the first job if that is still running; that also covers a
batch host that crashes just after the switch, which left a job running once in a random campaign. By reading, a watcher
that has exited after a mere pause of the launcher blocks the election too.

## Test

Case `slurm-drained-watcher-keeps-first-job`, which is expected to fail.
