# Slurm replaced nodes miss stop signal

## Found by

Tester of Slurm.

## Symptom

With `--spares-on-demand`, all of the job's own nodes are drained, as when Slurm sets all nodes to `DRAIN` for a rolling
reboot, and the spare jobs have waited in the queue for longer than the margin. No fault.

Expected: SIGUSR1 10 s before the time limit, and a restart. Got: no signal and no restart at the limit. In a longer run
(1 of 1) with the automatic drains, Slurm's SIGTERM then killed the ranks.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

Only agents watch a time limit, each that of its own Slurm job (tools/cli/src/agent/mod.rs, TimeLimitWatcher). With
spare requests, follow_steps in run/slurm_launcher.rs keeps the launcher attached, so the first job's limit still ends
the program.

## Fix

With spare requests, the launcher watches the time limit of its own Slurm job. Its request equals that of the agents, so
the ranks get one signal.

## Cost

One `squeue` call per 10 minutes.

## Test

Case `slurm-replaced-nodes-miss-stop-signal`.
