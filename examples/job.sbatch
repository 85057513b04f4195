#!/bin/sh
# A protected job under Slurm: 4 workers, 2 parity nodes and 2 spares. See docs/slurm.md.
#
#   sbatch job.sbatch                             starts the job, or continues it from its restart
#   sbatch --nodes=2 job.sbatch --join            adds 2 spares to the running job
#
#SBATCH --job-name=ocean
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --time=12:00:00
#SBATCH --no-kill

respare run --ranks 8 --ranks-per-node 2 --output-directory ocean-output --continue \
    --events "logs-$SLURM_JOB_ID/events.jsonl" "$@" -- \
    respare-ocean --state-size 256KiB --steps "${STEP_COUNT:-100000}" --output-interval 1000 --restart
