#!/bin/bash
# One agent of the second job knows only the first job's voters, and asks to join after the switch. Without a fault, that
# happens to agents that start within about 0.1 s before the switch; a pause of the node selects that moment here.
# CONTROL=1 ends the pause before the switch.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
late_node=n7
# Each agent waits while the file hold-NODE exists.
cat > "$work_directory/task-prolog" <<SCRIPT
#!/bin/sh
while [ "\$SLURM_JOB_NAME" = respare ] && [ -e $work_directory/hold-\$SLURMD_NODENAME ]; do /bin/sleep 0.05; done
SCRIPT
chmod 755 "$work_directory/task-prolog"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5 "TaskProlog=$work_directory/task-prolog"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --spares 1 --checkpoint-interval 1s --events events.jsonl "\$@" -- $model 0
SCRIPT
has_late_node() { run_as_user respare status --json | grep -q "\"host\":\"$late_node\""; }
close_gate 20
first_job=$(submit_job --exclude='n[4-7]' job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2

touch "$work_directory"/hold-n{4,5,6}
second_job=$(submit_job job.sbatch --take-over)
wait_until 30 has_late_node || exit 2
signal_nodes STOP $late_node
wait_until 30 has_events events.jsonl node_fenced 1 || exit 2
if [ -n "${CONTROL:-}" ]; then
    signal_nodes CONT $late_node
    wait_until 30 has_late_node || exit 2
fi
rm "$work_directory"/hold-n{4,5,6}
wait_until 40 has_job_ended "$first_job" || exit 2
signal_nodes CONT $late_node

wait_until 20 has_late_node || true
spare_count=$(run_as_user respare status --json | grep -oP '"spare_count":\K\d+')
squeue --steps --jobs "$second_job" -o '%i %j %N'
open_gates
wait_until 30 has_job_ended "$second_job" || exit 2
grep -i 'starting\|warn\|error\|joined' "slurm-$second_job.out"
echo "expected: 1 spare after the take-over; got: $spare_count"
[ "$spare_count" = 1 ]
