#!/bin/bash
# The batch host crashes after the program's end, when `respare run` has claimed --on-finish and waits for the srun of
# a node that has crashed earlier. CONTROL=1 crashes it before the program's end.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 5 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl \\
    --on-finish 'echo \$RESPARE_EXIT_STATUS >> finished' -- $model 0
SCRIPT
crash_batch_host() {
    signal_nodes KILL n0
    scontrol update NodeName=n0 State=DOWN Reason=crashed
}
has_claim_or_result() { compgen -G '.respare/*/.respare/on-finish-*' > /dev/null || [ -e finished ]; }
close_gate 20
job=$(submit_job job.sbatch)
wait_until 30 grep -qs 'step 18:' "slurm-$job.out" || exit 2
[ "$(squeue -h -j "$job" -o %B)" = n0 ] || exit 2
signal_nodes STOP "$(list_hosts events.jsonl spare | grep -vx n0 | head -n 1)"
wait_until 30 has_events events.jsonl node_fenced 1 || exit 2
[ -z "${CONTROL:-}" ] || crash_batch_host
open_gates
wait_until 40 has_claim_or_result || exit 2
[ -n "${CONTROL:-}" ] || crash_batch_host
wait_until 30 test -s finished || true
squeue -t all -o '%i %T %N'
echo "expected: --on-finish runs with status 0; got: $(cat finished || true), with $(wc -l < sums.txt) of 60 sums published"
[ "$(cat finished 2> /dev/null)" = 0 ]
