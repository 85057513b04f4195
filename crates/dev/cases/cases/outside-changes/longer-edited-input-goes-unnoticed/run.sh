#!/bin/bash
# The user edits a value in an input of 2 MiB, which makes it longer, and then a node is killed. The job must keep the
# first value or fail. CONTROL=1 keeps the input's length.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/job_events.sh"
compile_c -Wall || exit 2
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
{ echo 1; seq 330000; } > input
close_gate 200
timeout 40 "$respare" run --ranks 2 --parity 1 --spares 1 --snapshot regions --checkpoint-interval 250ms --failure-timeout 5s \
    --events ../events.jsonl -- "$model" < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 3
if [ "${CONTROL:-}" = 1 ]; then sed -i '1s/.*/2/' input; else sed -i '1s/.*/2.5/' input; fi
kill -KILL -- "-$(get_rank_node ../events.jsonl 0 pid)" || exit 2
open_gates
status=0
wait "$job_pid" || status=$?
echo "status=$status $(head -1 ../stdout)"
case $status,$(head -1 ../stdout) in
    0,coefficient=1) grep -q recovery_completed ../events.jsonl || exit 2 ;;
    0,coefficient=2*) echo "the restore used the edited input"; exit 1 ;;
    *) grep -q 'has changed since the initialization' ../stderr || exit 2 ;;
esac
