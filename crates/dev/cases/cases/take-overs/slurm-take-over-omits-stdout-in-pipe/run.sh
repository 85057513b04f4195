#!/bin/bash
# The batch host crashes while the reader of `respare run`'s stdout holds text, and a second job takes the program over. The files of both
# jobs must have each line once. CONTROL=1 uses a reader that holds nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/reference"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 < /dev/null > stdout 2> /dev/null) || exit 2

enter_user_directory campaign
# sort writes nothing before the end of its input.
reader="sort"
[ -z "${CONTROL:-}${PRELOAD_SOURCE:-}" ] || reader="cat"
preload_line=
if [ -n "${PRELOAD_SOURCE:-}" ] && [ -z "${CONTROL:-}" ]; then
    cc -shared -fPIC "$PRELOAD_SOURCE" -o "$work_directory/preload.so"
    preload_line="export LD_PRELOAD=$work_directory/preload.so"
fi
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
$preload_line
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0 | $reader
SCRIPT
has_printed_text() {
    if [ -n "$preload_line" ]; then grep -qs '^rank . step' "slurm-$first_job.out"; else grep -qs '[1-9]' .respare/*/.respare/stdout-*/printed-0; fi
}
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_printed_text && wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 4 || exit 2
host=$(squeue -h -j "$first_job" -o %B)
signal_nodes KILL "$host"
scontrol update NodeName="$host" State=DOWN Reason=crashed
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
open_gates
wait_until 60 has_job_ended "$second_job" || exit 2
[ "$(get_job_state "$second_job")" = COMPLETED ] && cmp sums.txt ../reference/sums.txt || exit 2
expected=$(wc -l < ../reference/stdout) actual=$(cat slurm-*.out | grep -c '^rank . step')
echo "expected $expected lines, got $actual"
[ "$actual" -ge "$expected" ] || { echo "WRONG: stdout omits lines"; exit 1; }
[ "$actual" = "$expected" ] || { echo "WRONG: stdout repeats lines"; exit 1; }
