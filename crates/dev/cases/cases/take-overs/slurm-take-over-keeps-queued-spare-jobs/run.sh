#!/bin/bash
# The first job has lost its batch host, and its request for a spare is still queued when a second job takes the program
# over. After the program's end, no spare job may be left. CONTROL=1 crashes another node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5 'PartitionName=first Nodes=n[0-3]' 'PartitionName=second Nodes=n[4-7]'
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=30
respare run --ranks 2 --ranks-per-node 1 --parity 1 --spares 1 --spares-on-demand --checkpoint-interval 1s \\
    --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
has_queued_job() { [ -n "$(squeue -h -t PENDING)" ]; }
is_queue_empty() { [ -z "$(squeue -h)" ]; }
close_gate 20
first_job=$(submit_job --partition=first job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
# The partition stays full.
scontrol update PartitionName=first State=DOWN
host=$(squeue -h -j "$first_job" -o %B)
[ -z "${CONTROL:-}" ] || host=$(list_hosts "events-$first_job.jsonl" worker | grep -vx "$host" | head -n 1)
signal_nodes KILL "$host"
scontrol update NodeName="$host" State=DOWN Reason=crashed
wait_until 30 has_queued_job || exit 2
second_job=$(submit_job --partition=second job.sbatch --take-over)
wait_until 40 has_job_ended "$first_job" || exit 2
open_gates
wait_until 60 has_job_ended "$second_job" || exit 2
wait_until 10 is_queue_empty || true
squeue -o '%i %j %T'
echo "expected: 0 jobs in the queue; got: $(squeue -h | wc -l)"
is_queue_empty
