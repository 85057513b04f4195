#!/bin/bash
# The batch host pauses for 15 s, and the program ends meanwhile. CONTROL=1 pauses another node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=6 --exclusive --no-kill' \
    "respare run --ranks 2 --events events.jsonl -- $model" > job.sbatch
close_gate 100
job=$(LAST_STEP=350 submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1
paused_node=$(squeue -h -j "$job" -o %B)
[ -z "${CONTROL:-}" ] || paused_node=n3
signal_nodes STOP "$paused_node"
open_gates
sleep 15
wait_until 30 test -e restart.1
signal_nodes CONT "$paused_node"
wait_until 50 has_job_ended "$job"

grep -E 'job finished|cannot recover' "slurm-$job.out" || true
actual="$(get_job_state "$job"), $(wc -l < history.txt) history lines, $(grep -c '^final value' "slurm-$job.out" || true) result line"
expected="COMPLETED, 350 history lines, 1 result line"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
