#!/bin/bash
# The user's srun starts the agents in the last step that the site's MaxStepCount allows.
# CONTROL=1 allows more steps. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=20 -I"$common_directory" "$common_directory/result_writer.c" -o "$model" || exit 2
start_slurm_cluster 3 "MaxStepCount=1${CONTROL:+0}" || exit 2
enter_user_directory launch
command="respare agent --ranks 2 --parity 1 --spares 0 --events events.jsonl -- $model"
job=$(submit_job --no-kill --nodes=3 --wrap "srun --no-kill --kill-on-bad-exit=0 --wait=0 $command") || exit 2
wait_until 60 has_events events.jsonl job_finished 1 || exit 2
wait_until 25 has_job_ended "$job"
