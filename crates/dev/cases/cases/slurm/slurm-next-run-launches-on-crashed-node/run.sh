#!/bin/bash
# A job script runs two segments, and one of 8 nodes crashes in the first. Slurm lists that node for SlurmdTimeout
# (default 300 s). CONTROL=1 sets the node DOWN at once. RESPARE_OPTIONS is added to both commands.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 8
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=8 --exclusive --no-kill
for segment in 1 2; do
    LAST_STEP=\$((segment * 300)) respare run --ranks 2 --events events-\$segment.jsonl ${RESPARE_OPTIONS:-} -- $model
    echo \$? > status-\$segment
done
SCRIPT
close_gate 100
job=$(submit_job job.sbatch)
wait_until 30 has_events events-1.jsonl epoch_saved 1
signal_nodes KILL n3
[ -z "${CONTROL:-}" ] || scontrol update NodeName=n3 State=DOWN Reason=crashed
open_gates
wait_until 80 test -s status-2

grep -E 'starting|fenced|job finished|launch|respare: error' "slurm-$job.out" || true
actual="statuses $(cat status-1 status-2 | xargs), $(wc -l < history.txt) history lines"
expected="statuses 0 0, 600 history lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
