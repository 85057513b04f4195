#!/bin/bash
# The batch host pauses for 9 s in mid-run, and a worker crashes meanwhile. CONTROL=1 pauses a parity node instead.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 8
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=8 --exclusive --no-kill' \
    "respare run --ranks 2 --events events.jsonl -- $model" 'echo $? > status' > job.sbatch
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2
crashed_node=$(list_hosts events.jsonl worker | grep -vx n0 | head -n 1)
paused_node=n0
[ -z "${CONTROL:-}" ] || paused_node=$(list_hosts events.jsonl parity | grep -vx n0 | head -n 1)
signal_nodes STOP "$paused_node"
sleep 8
signal_nodes KILL "$crashed_node"
sleep 1
signal_nodes CONT "$paused_node"
wait_until 70 test -s status

grep -E 'fenced:|job finished|job failed' "slurm-$job.out" || true
actual="status $(cat status), $(grep -c '^step' "slurm-$job.out" || true) stdout lines"
expected="status 0, 300 stdout lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
