# Slurm exact gives agents one cpu

## Found by

Tester of outside interfaces and permissions.

## Symptom

the job script or the site's profile exports SLURM_EXACT=1, and the job has --ntasks-per-node=4 and --mem-per-cpu=900.

Expected: each agent's step has cpu=4,mem=3600M, as srun's step of the 4 ranks has. Got: cpu=1,mem=900M, and
SLURM_CPUS_ON_NODE=1, without a warning. Where Slurm enforces a step's limits, all ranks of a node would share that CPU
and memory (not run).

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/allocation.rs, create_step, sets SLURM_WHOLE=1, which no srun from 22.05 to 25.11 reads (env_vars in
srun's opt.c), and does not remove SLURM_EXACT, which all of them read.

## Fix

`SLURM_EXACT` and `SLURM_CPUS_PER_GPU` are hidden from the agents' `srun`. The ranks still get them.

## Cost

None.

## Test

Case `slurm-exact-gives-agents-one-cpu`.
