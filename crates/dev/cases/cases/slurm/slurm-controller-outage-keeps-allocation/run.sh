#!/bin/bash
# A job has lost its batch host, and slurmctld is down when the program ends. Once it is back and the host is DOWN, the Slurm job
# must be cancelled. CONTROL=1 keeps slurmctld up. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
export CLUSTER_TIMEOUT=200
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 4 KillWait=5 MessageTimeout=3
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10 --output=stdout
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl -- $model 0
SCRIPT
close_gate 30
job=$(submit_job job.sbatch)
wait_until 40 grep -qs 'rank 1 step 28:' stdout || exit 2
batch_host=$(squeue -h -j "$job" -o %B)
signal_nodes KILL "$batch_host"
wait_until 40 has_events events.jsonl node_fenced 1 || exit 2

controller_pid=$(cat "$cluster_directory/slurmctld.pid")
has_controller_exited() { ! ps -o stat= -p "$controller_pid" | grep -qv Z; }
if [ -z "${CONTROL:-}" ]; then
    kill "$controller_pid"
    wait_until 30 has_controller_exited || exit 2
fi
open_gates
wait_until 40 has_events events.jsonl job_finished 1 || exit 2
have_agents_exited() { ! pgrep -f 'respare (agent|release-allocation)' > /dev/null; }
if [ -z "${CONTROL:-}" ]; then
    # An agent that waits for the controller has no event.
    wait_until 20 have_agents_exited 2> /dev/null || true
    (cd "$cluster_directory" && exec slurmctld -D &>> daemons.log < /dev/null) &
fi
wait_until 30 scontrol update NodeName="$batch_host" State=DOWN Reason=crashed 2> /dev/null || exit 2
wait_until 70 have_agents_exited || exit 2
has_job_stopped() { [ "$(get_job_state "$job")" != RUNNING ]; }
wait_until 3 has_job_stopped 2> /dev/null && exit 0
echo "THE ALLOCATION HAS OUTLIVED ITS PROGRAM: the Slurm job is $(get_job_state "$job"), and has no process"
exit 1
