#!/bin/bash
# The nodes of a second Slurm job, which has joined with `respare run --join`, have become the workers. The operator drains
# that job's batch host. If respare says that it can be serviced, the operator sets it DOWN, and the program must still
# finish. CONTROL=1 does so with another node of that job.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 7 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl "\$@" -- $model 0
SCRIPT
close_gate 20
job=$(submit_job --nodes=3 job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
second_job=$(submit_job --nodes=4 job.sbatch --join)
wait_until 30 has_events events.jsonl host_identified 7 || exit 2
[ "$(squeue -h -j "$job" -o %B) $(squeue -h -j "$second_job" -o %B)" = 'n0 n3' ] || exit 2
run_as_user respare drain n1 n2 || exit 2
host=n3
[ -z "${CONTROL:-}" ] || host=n4
message=$(run_as_user respare drain $host 2>&1) || true
echo "$message"
[[ $message == *'can be serviced.' ]] || exit 0
scontrol update NodeName=$host State=DOWN Reason=service
wait_until 15 has_events events.jsonl job_finished 1 2> /dev/null || true
open_gates
wait_until 30 has_events events.jsonl job_finished 1 || true
tail -n 8 slurm-*.out
echo "expected: 60 steps; got: $(wc -l < sums.txt)"
[ "$(wc -l < sums.txt)" = 60 ] || { echo 'WRONG: servicing the drained host has ended the program'; exit 1; }
