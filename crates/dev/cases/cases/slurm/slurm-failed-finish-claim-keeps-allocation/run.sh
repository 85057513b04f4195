#!/bin/bash
# A job has lost its batch host, and the shared file system returns EIO for up to 10 s to the agents that claim --on-finish.
# The command must start afterwards, and the Slurm job must be cancelled. CONTROL=1 has no error. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
export CLUSTER_TIMEOUT=200
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/shared
mkdir "$mount_point"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until 30 mountpoint -q "$mount_point" || exit 2
ISOLATE_NODES=1 start_slurm_cluster 4 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10 --chdir=$mount_point --output=$work_directory/stdout
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events $work_directory/events.jsonl \\
    --on-finish 'echo \$RESPARE_EXIT_STATUS >> $work_directory/finish-status' -- $model 0
SCRIPT
close_gate 30
job=$(sbatch --parsable job.sbatch)
wait_until 40 grep -qs 'rank 1 step 28:' stdout || exit 2
batch_host=$(squeue -h -j "$job" -o %B)
signal_nodes KILL "$batch_host"
scontrol update NodeName="$batch_host" State=DOWN Reason=crashed
wait_until 40 has_events events.jsonl node_fenced 1 || exit 2

[ -n "${CONTROL:-}" ] || { printf '/on-finish-' > pattern && mv pattern fail-all; }
open_gates
wait_until 40 has_events events.jsonl job_finished 1 || exit 2
have_agents_exited() { ! pgrep -f 'respare (agent|release-allocation)' > /dev/null; }
# Agents that wait for the file system have no event.
wait_until 10 have_agents_exited 2> /dev/null || true
rm -f fail-all
[ "$(wc -l < "$mount_point/sums.txt")" = 60 ] || exit 2
wait_until 60 have_agents_exited || exit 2
has_job_stopped() { [ "$(get_job_state "$job")" != RUNNING ]; }
wait_until 3 has_job_stopped 2> /dev/null || true

echo "--on-finish: $(cat finish-status 2> /dev/null || echo 'not started'); the Slurm job is $(get_job_state "$job")"
has_job_stopped && [ "$(cat finish-status 2> /dev/null)" = 0 ] && exit 0
echo "A FAILED CLAIM HAS LOST --on-finish OR KEPT THE ALLOCATION"
exit 1
