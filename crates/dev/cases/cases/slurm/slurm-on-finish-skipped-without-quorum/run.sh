#!/bin/bash
# Two of a stripe's three members crash at once, so the job cannot recover. One of them is the batch host.
# CONTROL=1 crashes the other two.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 3 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --unrecoverable-timeout 10s \\
    --events events.jsonl --on-finish 'echo \$RESPARE_EXIT_STATUS >> finished' -- $model 0
SCRIPT
close_gate 20
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
[ "$(squeue -h -j "$job" -o %B)" = n0 ] || exit 2
victims=(n0 n1)
[ -z "${CONTROL:-}" ] || victims=(n1 n2)
signal_nodes KILL "${victims[@]}"
scontrol update NodeName="${victims[0]},${victims[1]}" State=DOWN Reason=crashed
wait_until 70 has_job_ended "$job" || exit 2
result=$(grep job_finished events.jsonl | grep -o '"status":"[a-z]*"' | tail -n 1) || true
actual="--on-finish got $(cat finished 2> /dev/null || echo nothing), job_finished has ${result:-no event}"
expected='--on-finish got 3, job_finished has "status":"unrecoverable"'
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
