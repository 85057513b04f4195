#!/bin/bash
# The first job starts its agents itself, as in docs/slurm.md, and a second job takes the program over. The first script
# must not continue as after a finished program. A refused take-over is accepted. CONTROL=1 starts it with `respare run`.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
# write_script FILE COMMAND
write_script() {
    cat > "$1" <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
set -e
$2 --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl -- $model 0
wc -l < sums.txt >> archived
SCRIPT
}
first_command='srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --output=%t-%N.log respare agent'
[ -z "${CONTROL:-}" ] || first_command='respare run'
write_script first.sbatch "$first_command"
write_script second.sbatch 'respare run --take-over'
has_one_job() { [ "$(squeue -h | wc -l)" = 1 ]; }
is_queue_empty() { [ -z "$(squeue -h)" ]; }
close_gate 20
submit_job first.sbatch > /dev/null
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
submit_job second.sbatch > /dev/null
wait_until 40 has_one_job || exit 2
open_gates
wait_until 60 is_queue_empty || exit 2
squeue -t all -o '%i %j %T'
echo "expected: the last line runs once, after 60 steps; got step counts: $(xargs < archived)"
[ "$(xargs < archived)" = 60 ]
