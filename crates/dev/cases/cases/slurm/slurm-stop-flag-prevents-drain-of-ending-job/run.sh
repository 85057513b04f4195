#!/bin/bash
# The program has once got SIGUSR1, and has continued. Later both workers are nodes of a --join job, which reaches its
# time limit while another --join job has two idle spares. CONTROL=1 omits the signal.
CLUSTER_TIMEOUT=170
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 7 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=30
respare run --ranks 2 --ranks-per-node 1 --parity 1 --stop-margin 30s --checkpoint-interval 1s --events events.jsonl "\$@" \\
    -- $model >> stdout
echo \$? > status-\$SLURM_JOB_ID
SCRIPT
close_gate 20
main_job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
if [ -z "${CONTROL:-}" ]; then
    scancel --signal=USR1 "$main_job"
    wait_until 20 has_events events.jsonl signal_forwarded 1 || exit 2
fi
short_job=$(submit_job --nodes=2 --time=1 job.sbatch --join)
wait_until 15 has_events events.jsonl role_assigned 5 || exit 2
# shellcheck disable=SC2046
run_as_user respare drain $(list_hosts events.jsonl worker) || exit 2
submit_job --nodes=2 job.sbatch --join > /dev/null
wait_until 10 has_events events.jsonl node_started 7 || exit 2

wait_until 110 has_job_ended "$short_job" || exit 2
open_gates
wait_until 30 test -s "status-$main_job" || true
grep 'fenced\|sending\|job finished' "slurm-$main_job.out"
actual="status $(cat "status-$main_job" || true), $(cat stdout)" expected="status 0, finished"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
