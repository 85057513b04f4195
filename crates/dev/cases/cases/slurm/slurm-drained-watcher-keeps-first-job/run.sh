#!/bin/bash
# The first job has lost its batch host. A node is drained and then switched off for its service, and a second job takes
# the program over. The first job must be cancelled. CONTROL=1 switches that node off without the drain.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 9 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=30
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
switch_off() {
    signal_nodes KILL "$1"
    scontrol update NodeName="$1" State=DOWN Reason=off
}
has_one_spare() { run_as_user respare status --json | grep '"spare_count":1,' | grep -q '"tolerated_failure_count":1'; }
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
switch_off "$(squeue -h -j "$first_job" -o %B)"
wait_until 30 has_one_spare || exit 2
host=$(run_as_user respare status --json | grep -oP '"role":"spare".*?"host":"\K[^"]+')
if [ -z "${CONTROL:-}" ]; then
    run_as_user respare drain "$host" || exit 2
    wait_until 5 compgen -G '.respare/*/.respare/slurm/watcher-*' > /dev/null || true
fi
switch_off "$host"
second_job=$(submit_job --nodes=4 job.sbatch --take-over)
wait_until 30 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
wait_until 30 has_job_ended "$first_job" || true
state=$(get_job_state "$first_job")
open_gates
wait_until 40 has_job_ended "$second_job" || exit 2
echo "expected: the first job is CANCELLED; got: $state"
[ "$state" = CANCELLED ]
