#!/bin/sh
# A protected job that keeps one spare, and submits itself as a one-node job to replace each lost
# node. See docs/slurm.md.
#
#   sbatch job-spares-on-demand.sbatch
#
#SBATCH --job-name=ocean
#SBATCH --nodes=7
#SBATCH --exclusive
#SBATCH --time=12:00:00
#SBATCH --no-kill

logs="logs-$SLURM_JOB_ID"
mkdir -p "$logs"

# Slurm removes its copy of this script with the batch host, so the requests submit a shared one.
# They inherit these variables. The SLURM_ variables of this job must not reach them.
export JOB_SCRIPT="$PWD/$logs/job.sbatch" JOB_OPTIONS="${JOB_OPTIONS-$*}"
cp "$0" "$JOB_SCRIPT"
# shellcheck disable=SC2016 # The agent's shell expands the variables.
request='unset $(env | grep -o "^SLURM_[A-Z0-9_]*" | grep -vx SLURM_CONF)
    sbatch --nodes=1 --job-name="spare-$RESPARE_JOB_ID" "$JOB_SCRIPT" --join $JOB_OPTIONS'
# shellcheck disable=SC2016
cancel='scancel --state=PENDING --name="spare-$RESPARE_JOB_ID"'

respare run --ranks 8 --ranks-per-node 2 --output-directory ocean-output --continue \
    --spares 1 --spare-command "$request" --spare-cancel-command "$cancel" \
    --events "$logs/events.jsonl" "$@" -- \
    respare-ocean --state-size 256KiB --steps "${STEP_COUNT:-100000}" --output-interval 1000 --restart
