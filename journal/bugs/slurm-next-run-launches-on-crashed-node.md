# The next run launched on a crashed node

## Found by

Tester of Slurm and real programs.

## Symptom

A `respare run` within `SlurmdTimeout` of a crash ended with status 2.

## Cause

Slurm still lists the node, and ends a step that it cannot launch everywhere.

## Fix

`run` first starts `true` on all nodes. If that fails, it probes each node, and omits those that fail. Launching again
after a failure was rejected, because the other agents can have started the job before `srun` gives up.

Left: A node that crashes in the moment between the probe and the launch still fails that command with status 2.

## Cost

One more Slurm step per run, and two of srun's launch timeouts with a crashed node; not measured.

## Test

The case `slurm-next-run-launches-on-crashed-node`.
