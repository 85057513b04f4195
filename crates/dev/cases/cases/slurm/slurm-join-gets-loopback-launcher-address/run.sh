#!/bin/bash
# Each node maps its own name to 127.0.1.1, as Debian and Ubuntu do. A spare of a second Slurm job takes over a rank.
# The batch host's agent must be the last to record the launcher's address, so the job is submitted up to 20 times.
# CONTROL=1 maps every name to its real address.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
[ -n "${CONTROL:-}" ] || NODE_SETUP_COMMAND='sed "s/^.* $(hostname)$/127.0.1.1 $(hostname)/" /etc/hosts > /var/tmp/hosts
    mount --bind /var/tmp/hosts /etc/hosts'
ISOLATE_NODES=1 start_slurm_cluster 6
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
cat > "$work_directory/job.sbatch" <<SCRIPT
#!/bin/bash
#SBATCH --exclusive --no-kill
LAST_STEP=700 respare run --ranks 2 --ranks-per-node 1 --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model
echo \$? > status-\$SLURM_JOB_ID
SCRIPT

close_gate 600
for attempt in $(seq 20); do
    enter_user_directory "attempt-$attempt"
    job=$(submit_job --nodes=5 "$work_directory/job.sbatch")
    wait_until 30 has_events "events-$job.jsonl" job_started 1
    launcher_address=$(cat .respare/*/.respare/launcher-*)
    if [[ -n ${CONTROL:-} || $launcher_address == 127.* || $attempt == 20 || $SECONDS -gt 70 ]]; then break; fi
    scancel --full --signal=INT "$job"
    wait_until 30 has_job_ended "$job"
done
echo "attempt $attempt: the recorded launcher address is $launcher_address"
submit_job --nodes=1 "$work_directory/job.sbatch" --join > /dev/null
wait_until 20 grep -q 'joined as a spare' "slurm-$job.out"
signal_nodes KILL "$(list_hosts "events-$job.jsonl" worker | grep -vx n0 | head -n 1)"
open_gates
wait_until 40 test -s "status-$job"

grep -E 'takes over|job finished|job failed' "slurm-$job.out" || true
actual="status $(cat "status-$job"), $(grep -cE '^(rank|final)' "slurm-$job.out" || true) stdout lines"
expected="status 0, 3 stdout lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
