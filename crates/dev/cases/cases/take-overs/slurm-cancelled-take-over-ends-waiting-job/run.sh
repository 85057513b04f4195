#!/bin/bash
# A job without spares has lost two workers, one after the other, and waits for a requested node. Two nodes of a second
# job join it, and that job is cancelled before the switch. The requested node then arrives. CONTROL=1 omits the second job.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
# The agents of n6 and n7 start late, which delays the switch.
cat > "$work_directory/task-prolog" <<'SCRIPT'
#!/bin/sh
case "$SLURM_JOB_NAME $SLURMD_NODENAME" in 'respare n6' | 'respare n7') /bin/sleep 60 ;; esac
SCRIPT
chmod 755 "$work_directory/task-prolog"
ISOLATE_NODES=1 start_slurm_cluster 10 KillWait=10 "TaskProlog=$work_directory/task-prolog" \
    'PartitionName=first Nodes=n[0-3,8-9]' 'PartitionName=second Nodes=n[4-7]'
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
scontrol update NodeName='n[8-9]' State=DRAIN Reason=busy

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=30
respare run --ranks 3 --ranks-per-node 1 --parity 1 --spares 0 --spares-on-demand --checkpoint-interval 1s \\
    --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > status-\$SLURM_JOB_ID
SCRIPT
crash_worker() {
    local host
    host=$(list_hosts "$event_log" worker | grep -vx n0 | head -n 1)
    signal_nodes KILL "$host"
    scontrol update NodeName="$host" State=DOWN Reason=crashed
}
close_gate 20
first_job=$(submit_job --partition=first job.sbatch)
event_log=events-$first_job.jsonl
wait_until 30 has_events "$event_log" epoch_saved 2 || exit 2
crash_worker
wait_until 30 has_events "$event_log" redundancy_restored 1 || exit 2
crash_worker
wait_until 30 has_events "$event_log" outage_detected 1 || exit 2
if [ -z "${CONTROL:-}" ]; then
    second_job=$(submit_job --partition=second job.sbatch --take-over)
    wait_until 20 has_events "$event_log" recovery_completed 2 || true
    sleep 3
    scancel "$second_job"
    wait_until 30 has_job_ended "$second_job" || exit 2
    ! grep -q job_taken_over events-*.jsonl || exit 2
fi
scontrol update NodeName='n[8-9]' State=RESUME
open_gates
wait_until 45 test -s "status-$first_job" || true
grep -v 'saved epoch\|^rank\|srun' "slurm-$first_job.out" | tail -n 8
actual="status $(cat "status-$first_job" || true), $(wc -l < sums.txt) steps" expected="status 0, 60 steps"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
