#!/bin/bash
# Slurm requeues the first job, as a preemption does, after a take-over and before respare has cancelled that job. It must
# still be cancelled, or its script starts the program again beside the second job. CONTROL=1 has no requeue. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=10
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
touch "$work_directory/filter-gate"
# The filter stands for one that needs a moment after the end of its input, as xz does. respare waits for it.
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=30 --open-mode=append
[ \$# != 0 ] || echo \$SLURM_JOB_ID >> starts
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" \\
    -- $model 0 | { cat; touch input-ended; while [ -e $work_directory/filter-gate ]; do sleep 0.1; done; }
echo \${PIPESTATUS[0]} > status-\$SLURM_JOB_ID
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 grep -qs 'step 18:' "slurm-$first_job.out" || exit 2
second_job=$(submit_job job.sbatch --take-over)
wait_until 30 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
wait_until 30 test -e input-ended || exit 2
[ -n "${CONTROL:-}" ] || scontrol requeue "$first_job" || exit 2
rm "$work_directory/filter-gate"

is_first_job_cancelled() { [ "$(get_job_state "$first_job")" = CANCELLED ]; }
# A requeued job becomes eligible after 2 minutes. The second job saves epochs meanwhile, and so has time to cancel it.
has_first_job_stopped() { [[ $(get_job_state "$first_job") =~ CANCELLED|PENDING ]]; }
wait_until 30 has_first_job_stopped || exit 2
wait_until 10 is_first_job_cancelled 2> /dev/null || true
is_first_job_decided() {
    scontrol update JobId="$first_job" StartTime=now 2> /dev/null
    is_first_job_cancelled || [ "$(wc -l < starts)" = 2 ]
}
wait_until 30 is_first_job_decided || exit 2
has_second_run_published() { [ "$(grep -c 'rank 0 step 18:' "slurm-$first_job.out")" = 2 ]; }
is_first_job_cancelled || wait_until 10 has_second_run_published || true
open_gates
wait_until 30 test -s "status-$second_job" || exit 2
grep -h 'job failed' slurm-*.out | cut -c 1-200 || true
echo "starts of the program: $(wc -l < starts); status of the second job: $(cat "status-$second_job")"
if [ "$(wc -l < starts)" != 1 ]; then
    echo "THE SUPERSEDED JOB HAS STARTED THE PROGRAM AGAIN"
    exit 1
fi
[ "$(cat "status-$second_job")" = 0 ]
