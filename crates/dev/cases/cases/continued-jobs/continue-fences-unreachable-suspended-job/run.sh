#!/bin/bash
# A job outside Slurm is suspended, and the user starts another with --continue on a host that neither reaches it nor sees its locks. A new
# lock file and a network namespace stand for that host. The first job must finish. CONTROL=1 starts no second job. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/../../slurm/slurm-continue-fences-suspended-job/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
export STEP_MICROSECONDS=0
options=(--ranks 1 --parity 1 --spares 0 --checkpoint-interval 1h --failure-timeout 2s --output-directory output)

close_gate 50
"$respare" run "${options[@]}" --events ../events.jsonl -- "$model" first < /dev/null &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 1
mapfile -t groups < <(list_agent_pids ../events.jsonl | sed 's/^/-/')
kill -STOP -- $launcher_pid "${groups[@]}"
lock_paths=(output/.respare/lock-*)
rm "${lock_paths[0]}"
touch "${lock_paths[0]}"
[ -n "${CONTROL:-}" ] || unshare --net --pid --fork --mount-proc sh -c 'ip link set lo up; "$@"' sh \
    env -u GATE_FILE_50 "$respare" run "${options[@]}" --continue -- "$model" second < /dev/null || true
kill -CONT -- $launcher_pid "${groups[@]}"
open_gates
status=0
wait $launcher_pid || status=$?
actual="status $status, $(find output -maxdepth 1 -type f -printf '%f\n' | sort | xargs)"
echo "expected status 0, first; got $actual"
[ "$actual" = "status 0, first" ]
