# The script's exit killed a one-node job

## Found by

Tester of Slurm and real programs.

## Symptom

`scancel` left no restart.

## Cause

The local cluster was part of the batch step, which Slurm kills when its shell exits.

## Fix

A helper of `respare run` seizes the script's shell with ptrace and passes its signals through. slurmstepd cannot reap a
traced zombie, so the batch step lasts until every `respare run` of the script has exited, or for `KillWait`. `run`
takes the shell's exit for SIGTERM, which `proctrack/cgroup` sends to the shell alone (proctrack_cgroup.c of 22.05.8).
On several nodes this also keeps the last stdout.

Failed attempt: `run` repeated itself in a step. `srun` consumed the script's stdin, hid write errors of stdout,
outlived a killed `run`, and changed what the ranks inherit (the cases `slurm-one-node-step-*`).

Where ptrace of an ancestor is forbidden, as with `kernel.yama.ptrace_scope` 1, the command does run in a step. That avoids the faults of
the first attempt: the step's task gets the descriptors, the environment and the limits through a Unix socket, so no stream passes through
`srun`, and the launcher kills itself if the script's process dies while the shell lives. It is an orphan, because Slurm's signals to a step
are meant for the ranks. Stopping the shell with SIGSTOP was rejected without a trial, since Slurm sends SIGCONT before SIGTERM.
The step is not the default: it costs an `srun`, and `scancel` of that step ends the job.

Left: a command with other groups or namespaces than a step gets, as under `sg` or in a container, stays in the batch step and warns.
The tests deny ptrace by a shell without read permission. Yama itself and `proctrack/cgroup` were not run.

## Cost

One process per `respare run`. No debugger can attach to the script's shell meanwhile. The time of a one-node run, 0.6
to 0.8 s, did not change measurably.

## Test

The cases `slurm-batch-shell-exit-kills-launcher`, `slurm-scancel-loses-last-stdout`,
`slurm-one-node-job-misses-signals` and `slurm-traced-script-behaves-normally`.
