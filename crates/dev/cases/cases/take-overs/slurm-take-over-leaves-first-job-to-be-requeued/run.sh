#!/bin/bash
# The first job's batch host crashes, a second job takes the program over, and the host reboots within SlurmdTimeout.
# The first job must be cancelled, since Slurm otherwise requeues it. CONTROL=1 sets the host DOWN before its reboot.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 12 KillWait=5 BatchStartTimeout=1 MessageTimeout=3
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=30 --open-mode=append
[ \$# != 0 ] || echo \$SLURM_JOB_ID >> starts
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > status-\$SLURM_JOB_ID
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 grep -qs 'step 18:' "slurm-$first_job.out" || exit 2
host=$(squeue -h -j "$first_job" -o %B)
signal_nodes KILL "$host"
second_job=$(submit_job job.sbatch --take-over)
wait_until 30 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2

# The reboot takes at least 10 s.
is_first_job_cancelled() { [[ $(get_job_state "$first_job") =~ CANCELLED|COMPLETING ]]; }
[ -z "${CONTROL:-}" ] || scontrol update NodeName="$host" State=DOWN Reason=crashed
wait_until 10 is_first_job_cancelled 2> /dev/null || true
ip link delete "node${host#n}" 2> /dev/null || true
rm -r "$cluster_directory/spool-$host"
start_isolated_slurmd "${host#n}" &> /dev/null &

# Slurm finds a missing batch script when the node registers, which it requests periodically and at a reconfiguration.
has_first_job_stopped() { [ "$(get_job_state "$first_job")" != RUNNING ] || { scontrol reconfigure; sleep 1; false; }; }
wait_until 30 has_first_job_stopped || true
if scontrol show job "$first_job" | grep -q Restarts=1; then
    # A requeued job becomes eligible after 2 minutes.
    start_first_job() { scontrol update JobId="$first_job" StartTime=now 2> /dev/null; [ "$(wc -l < starts)" = 2 ]; }
    wait_until 20 start_first_job || true
    wait_until 10 has_events "events-$first_job.jsonl" job_started 1 || true
    sleep 3
fi
open_gates
wait_until 30 test -s "status-$second_job" || exit 2
grep -h 'job failed' slurm-*.out | cut -c 1-200 || true
actual="$(wc -l < starts) start of the program, status $(cat "status-$second_job")" expected="1 start of the program, status 0"
echo "expected: $expected; got: $actual; the first job is $(get_job_state "$first_job")"
[ "$actual" = "$expected" ] && is_first_job_cancelled
