#!/bin/sh
# A protected job under Slurm: 4 workers, 2 parity nodes and 2 spares. See docs/slurm.md.
#
#   sbatch job.sbatch                             starts the job, or continues it from its restart
#   sbatch --nodes=2 job.sbatch --join            adds 2 spares to the running job
#
#SBATCH --job-name=ocean
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=12:00:00
#SBATCH --no-kill

logs="logs-$SLURM_JOB_ID"
mkdir -p "$logs"

# Only Slurm 24.11 and later have this option.
oom_option=$(srun --help | grep -q -e --oom-kill-step && echo --oom-kill-step=0)

srun --no-kill --kill-on-bad-exit=0 --wait=0 ${oom_option:+"$oom_option"} \
    --cpu-bind=none --mpi=none --output="$logs/%t-%N.log" \
    respare agent --ranks 8 --ranks-per-node 2 --output-directory ocean-output --continue \
    --events "$logs/events.jsonl" "$@" -- \
    respare-ocean --state-size 256KiB --steps "${STEP_COUNT:-100000}" --output-interval 1000 --restart
