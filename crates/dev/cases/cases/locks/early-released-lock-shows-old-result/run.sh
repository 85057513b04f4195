#!/bin/bash
# A job rewrites its result under a lock, between two checkpoints. The next holder of that lock must read the new result,
# or wait for it. With CONTROL=1 the job runs under mpiexec.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir "$work_directory/launch"
cd "$work_directory/launch"
touch lock
echo old > result
launcher=("$respare" run --ranks 1 --checkpoint-interval 10m --events ../events.jsonl --)
[ -z "${CONTROL:-}" ] || launcher=("${mpiexec[@]}" -n 1)

close_gate 2
touch ../first-gate
GATE_FILE_1=$work_directory/first-gate timeout -s KILL 60 "${launcher[@]}" "$model" < /dev/null &> ../log &
launcher_pid=$!
[ -n "${CONTROL:-}" ] || wait_until has_event_count ../events.jsonl epoch_saved 1
rm ../first-gate
wait_until grep -q released ../log
actual=$(flock --wait 10 lock cat result) || actual=locked
open_gates
wait "$launcher_pid" || { cat ../log; exit 2; }
[ "$actual" != old ] || { echo "THE NEXT HOLDER READS THE OLD RESULT"; exit 1; }
