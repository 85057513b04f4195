#!/bin/bash
# The operator drains the batch host. If respare says that it can be serviced, the operator sets it DOWN, and the
# program must still finish. CONTROL=1 does so with another node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 4 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl -- $model 0
SCRIPT
close_gate 20
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
[ "$(squeue -h -j "$job" -o %B)" = n0 ] || exit 2
host=n0
[ -z "${CONTROL:-}" ] || host=n1
message=$(run_as_user respare drain $host 2>&1) || true
echo "$message"
[[ $message == *'can be serviced.' ]] || exit 0
scontrol update NodeName=$host State=DOWN Reason=service
wait_until 10 has_events events.jsonl job_finished 1 2> /dev/null || true
open_gates
wait_until 30 has_events events.jsonl job_finished 1 || true
tail -n 3 "slurm-$job.out"
echo "expected: 60 steps; got: $(wc -l < sums.txt)"
[ "$(wc -l < sums.txt)" = 60 ]
