#!/bin/bash
# Slurm suspends a job, and the user starts another with --continue on a host that sees none of its locks; a new lock file
# stands for such a mount. That job must be refused, and the first must finish. CONTROL=1 starts no second job.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
compile_c
start_slurm_cluster 3
enter_user_directory launch
options="--ranks 1 --parity 1 --spares 0 --checkpoint-interval 500ms --failure-timeout 30s --output-directory output"

close_gate 50
job_id=$(submit_job --nodes 3 --wrap "respare run $options --events events.jsonl -- $model first")
wait_until 40 has_events events.jsonl epoch_saved 1 || { cat slurm-*.out; exit 2; }
scontrol suspend "$job_id"
lock_paths=(output/.respare/lock-*)
rm "${lock_paths[0]}"
run_as_user touch "${lock_paths[0]}"
# shellcheck disable=SC2086
[ -n "${CONTROL:-}" ] || run_as_user env -u GATE_FILE_50 respare run $options --continue -- "$model" second < /dev/null || true
scontrol resume "$job_id"
open_gates
wait_until 60 has_job_ended "$job_id" || true

actual="$(get_job_state "$job_id") $(find output -maxdepth 1 -type f -printf '%f\n' | sort | xargs)"
echo "expected COMPLETED first, got $actual"
[ "$actual" = "COMPLETED first" ]
