#!/bin/bash
# A job script runs two ensemble members beside each other, and the batch host crashes. Both must finish.
# CONTROL=1 crashes another node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6 || exit 2
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=6 --exclusive --no-kill
for step_count in 500 2500; do
    mkdir \$step_count
    (cd \$step_count && LAST_STEP=\$step_count respare run --ranks 2 --events events.jsonl -- $model) &
done
wait
SCRIPT
close_gate 300
job=$(submit_job job.sbatch)
for member in 500 2500; do wait_until 30 has_events $member/events.jsonl epoch_saved 1 || exit 2; done
node=n0
[ -z "${CONTROL:-}" ] || node=n1
signal_nodes KILL $node
scontrol update NodeName=$node State=DOWN Reason=crashed
open_gates
has_stopped_running() { [ "$(get_job_state "$job")" != RUNNING ] && ! pgrep -x respare > /dev/null; }
wait_until 90 has_stopped_running || exit 2

actual="$(wc -l < 500/history.txt) and $(wc -l < 2500/history.txt) history lines"
expected="500 and 2500 history lines"
echo "Slurm state: $(get_job_state "$job"); expected: $expected; got: $actual"
[ "$actual" != "$expected" ] || exit 0
grep REQUEST_KILL_JOB "$cluster_directory/slurmctld.log" || exit 2
echo "WRONG: respare has cancelled the allocation of a running program"
exit 1
