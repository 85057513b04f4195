#!/bin/bash
# A node for which `respare drain` has succeeded must not return by itself. CONTROL=1 does not pause the node.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
events=$work_directory/events.jsonl
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
timeout -s INT 100 "$respare" run --ranks 3 --checkpoint-interval 300ms --failure-timeout 5s --events "$events" \
    -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$events" epoch_saved 2
node=$(get_rank_node "$events" 2 node) agent_pid=$(get_rank_node "$events" 2 pid)
[ "${CONTROL:-}" = 1 ] || kill -STOP -- "-$agent_pid"
drain_status=0
"$respare" drain "$node" || drain_status=$?
[ "${CONTROL:-}" = 1 ] || kill -CONT -- "-$agent_pid" || true
has_rejoined() { grep -q "\"node\":$node,\"role\":\"spare\"" "$events"; }
has_rejoined_or_exited() { has_rejoined || [ ! -e "/proc/$agent_pid" ]; }
wait_until has_rejoined_or_exited
kill -INT "$launcher_pid"
wait "$launcher_pid" || true
if [ "$drain_status" = 0 ] && has_rejoined; then
    echo "WRONG: the drained node is a member of the job again"
    exit 1
fi
