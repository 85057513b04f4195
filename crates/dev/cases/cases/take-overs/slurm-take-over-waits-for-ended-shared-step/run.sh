#!/bin/bash
# All agents share one step, because SrunPortRange is small. A worker crashes, and a second job takes the program over
# before Slurm sets that node DOWN. The first job must be cancelled. CONTROL=1 sets it DOWN before the take-over.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5 SrunPortRange=60001-60020
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=30
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
grep -q 'all agents share one step' "slurm-$first_job.out" || exit 2
host=$(list_hosts "events-$first_job.jsonl" worker | grep -vx "$(squeue -h -j "$first_job" -o %B)" | head -n 1)
ip link set "node${host#n}" down
signal_nodes KILL "$host"
[ -z "${CONTROL:-}" ] || scontrol update NodeName="$host" State=DOWN Reason=crashed
wait_until 30 has_events "events-$first_job.jsonl" redundancy_restored 1 || exit 2
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_events "events-$first_job.jsonl" job_handed_over 1 || exit 2
scontrol update NodeName="$host" State=DOWN Reason=crashed
wait_until 30 has_job_ended "$first_job" || true
squeue --steps --jobs "$first_job" -o '%i %j %N' || true
state=$(get_job_state "$first_job")
open_gates
wait_until 30 has_job_ended "$second_job" || exit 2
echo "expected: the first job is CANCELLED; got: $state"
[ "$state" = CANCELLED ]
