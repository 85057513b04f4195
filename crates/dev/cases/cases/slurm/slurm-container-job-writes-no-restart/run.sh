#!/bin/bash
# `respare run` can neither trace its batch script nor call srun, as in a container. The model of that one-node job must write its
# restart on the SIGTERM of scancel. CONTROL=1 gives the shell a trap.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
PROCTRACK_PLUGIN=pgid start_slurm_cluster 1
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory launch
printf '%s\n' "#!$(create_untraceable_shell)" "${CONTROL:+trap : TERM}" \
    "PATH=/nonexistent $respare run --ranks 2 --events events.jsonl -- $model" 'echo done' > job.sbatch
job=$(submit_job --nodes=1 --exclusive --no-kill job.sbatch)
wait_until 40 has_events events.jsonl epoch_saved 1 && grep 'cannot trace the batch script' slurm-*.out || exit 2
scancel "$job"
wait_until 50 has_job_ended "$job" || exit 2
restart_count=$(find . -maxdepth 1 -name 'restart.*' -size +0 | wc -l)
echo "expected 2 restart files, got $restart_count"
[ "$restart_count" = 2 ]
