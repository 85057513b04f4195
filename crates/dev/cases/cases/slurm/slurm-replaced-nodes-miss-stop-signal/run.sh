#!/bin/bash
# With --spares-on-demand, all three nodes of a job are drained to spares that have waited in the queue for 15 s. The
# ranks must get --stop-signal 10 s before the job's time limit. CONTROL=1 keeps one of the job's own nodes.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 9 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
scontrol update NodeName='n[3-8]' State=DRAIN Reason=busy

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=1
STEP_MICROSECONDS=100000 RESTART_STEP_COUNT=0 respare run --ranks 2 --ranks-per-node 1 --parity 1 --spares 3 --spares-on-demand \\
    --stop-signal USR1 --stop-margin 10s --checkpoint-interval 1s --events events.jsonl -- $model
SCRIPT
has_spares() { run_as_user respare status --json | grep -q '"spare_count":3,'; }
job=$(submit_job job.sbatch)
wait_until 20 has_events events.jsonl spare_requested 3 || exit 2
end_time=$(SLURM_TIME_FORMAT=%s squeue -h -j "$job" -o %e)
sleep 15
scontrol update NodeName='n[3-8]' State=RESUME
wait_until 15 has_spares || exit 2
hosts=(n0 n1 n2)
[ -z "${CONTROL:-}" ] || hosts=(n1 n2)
run_as_user respare drain "${hosts[@]}" || exit 2
[ "$(date +%s)" -lt $((end_time - 12)) ] || exit 2
wait_until $((end_time - $(date +%s))) test -e restart.0 || true
grep 'time limit\|sending\|wrote' "slurm-$job.out" || true
echo "expected: restart.0 at the time limit; got: $(ls restart.0 2> /dev/null || echo no restart)"
[ -e restart.0 ]
