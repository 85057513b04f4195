#!/bin/bash
# The batch host cannot write its stdout journal for ten steps, and then crashes. A second job takes over. Its stdout may
# omit lines, but each line must be one that the program has printed. CONTROL=1 leaves the journal writable.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/reference"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 < /dev/null > stdout 2> /dev/null) || exit 2

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10 --error=stderr-%j
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
export GATE_FILE_10=$work_directory/first-gate
touch "$GATE_FILE_10"
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 40 grep -qs 'rank 0 step 9:' "slurm-$first_job.out" || exit 2
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 3 || exit 2
journal_directory=$(find . -type d -name 'stdout-*')
[ -n "${CONTROL:-}" ] || [ -z "$journal_directory" ] || chmod -R u-w "$journal_directory"
rm "$GATE_FILE_10"
wait_until 30 grep -qs 'rank 0 step 19:' "slurm-$first_job.out" || exit 2
epoch_count=$(grep -c '"event":"epoch_saved"' "events-$first_job.jsonl")
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved $((epoch_count + 2)) || exit 2
host=$(squeue -h -j "$first_job" -o %B)
signal_nodes KILL "$host"
scontrol update NodeName="$host" State=DOWN Reason=crashed
[ -z "$journal_directory" ] || chmod -R u+w "$journal_directory"
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
open_gates
wait_until 60 has_job_ended "$second_job" || exit 2
[ "$(get_job_state "$second_job")" = COMPLETED ] && cmp sums.txt ../reference/sums.txt || exit 2
grep -h '^rank' slurm-*.out | grep -vxFf ../reference/stdout > false-lines || exit 0
echo "WRONG: the program has not printed: $(cat false-lines)"
echo "it has printed: $(grep -Ff <(cut -d : -f 1 false-lines | sed 's/$/:/') ../reference/stdout)"
exit 1
