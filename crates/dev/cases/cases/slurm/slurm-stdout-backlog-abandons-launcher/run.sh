#!/bin/bash
# The batch host pauses while rank 1 prints 400 MB, and then returns. CONTROL=1 prints 100 MB.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 7
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory protected
lines_per_step=4000
[ -z "${CONTROL:-}" ] || lines_per_step=1000
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=7 --exclusive --no-kill' 'set -o pipefail' \
    "respare run --ranks 2 --checkpoint-interval 500ms --events events.jsonl -- $model $lines_per_step | wc -l > line_count" \
    'echo $? > status' > job.sbatch
job=$(submit_job job.sbatch)
is_log_complete() { [ -n "$(find .respare/run-*/stdout -name rank-1.log -size +$((lines_per_step * 99000))c)" ]; }
wait_until 30 has_events events.jsonl epoch_saved 1 || exit 2
signal_nodes STOP n0
wait_until 60 is_log_complete || exit 2
signal_nodes CONT n0
wait_until 50 test -s status || exit 2
tail -n 1 "slurm-$job.out"
actual="status $(cat status), $(cat line_count) stdout lines"
expected="status 0, $((lines_per_step * 100 + 1)) stdout lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
