#!/bin/bash
# scancel ends a job of several nodes, whose ranks then print a line. CONTROL=1 gives the shell a trap. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
PROCTRACK_PLUGIN=pgid start_slurm_cluster 3 || exit 2
command="respare run --ranks 2 --parity 1 --spares 0 --events events.jsonl -- $model"
for shell in /bin/sh "$(create_untraceable_shell)"; do
    enter_user_directory "launch-${shell##*/}"
    printf '%s\n' "#!$shell" "${CONTROL:+trap : TERM;} $command; echo done" > job.sbatch
    job=$(submit_job --nodes=3 --exclusive --no-kill job.sbatch)
    wait_until 60 has_events events.jsonl epoch_saved 1 || exit 2
    scancel "$job"
    wait_until 40 has_job_ended "$job"
    line_count=$(grep -c 'wrote the restart' "slurm-$job.out" || true)
    echo "$shell: expected 2 lines; got $line_count"
    [ "$line_count" = 2 ]
done
