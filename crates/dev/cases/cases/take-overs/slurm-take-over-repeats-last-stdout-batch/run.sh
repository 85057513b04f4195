#!/bin/bash
# The batch host crashes between printing a batch of stdout and recording that, and a second job takes the program over.
# The files of both jobs, which also have stderr, must have each line once. CONTROL=1 crashes it after the record.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cc -shared -fPIC "$case_directory/hold_sync.c" -o "$work_directory/hold_sync.so"
mkdir "$work_directory/reference"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 < /dev/null > stdout 2> /dev/null) || exit 2

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
export LD_PRELOAD=$work_directory/hold_sync.so HOLD_PATH=\$PWD/hold
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
close_gate 20
[ -n "${CONTROL:-}" ] || touch hold
first_job=$(submit_job job.sbatch)
wait_until 30 grep -qs '^rank . step' "slurm-$first_job.out" && wait_until 30 test ! -e hold || exit 2
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 4 || exit 2
host=$(squeue -h -j "$first_job" -o %B)
signal_nodes KILL "$host"
scontrol update NodeName="$host" State=DOWN Reason=crashed
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
open_gates
wait_until 60 has_job_ended "$second_job" || exit 2
[ "$(get_job_state "$second_job")" = COMPLETED ] && cmp sums.txt ../reference/sums.txt || exit 2
grep -h '^rank . step' slurm-*.out | diff ../reference/stdout -
