#!/bin/bash
# The host that runs --spare-command crashes before the command has submitted anything.
# CONTROL=1 kills only the command.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
mpicc.openmpi -DSTEP_COUNT=1500 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
# The first call stands for an sbatch that waits for a busy controller.
cat > ../request.sh <<SCRIPT
if mkdir ../first-call 2> /dev/null; then echo "\$PPID \$\$" > ../requester; exec sleep 60; fi
exec "$respare" agent --join --ranks 2 --checkpoint-interval 300ms -- "$model"
SCRIPT
"$respare" run --ranks 2 --checkpoint-interval 300ms --spare-command '. ../request.sh' --events ../events.jsonl -- "$model" \
    < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 2
kill -KILL -- "-$(get_rank_node ../events.jsonl 1 pid)"
wait_until test -s ../requester
wait_until has_event_count ../events.jsonl redundancy_restored 1
read -r agent_pid command_pid < ../requester
if [ -n "${CONTROL:-}" ]; then kill -KILL "$command_pid"; else kill_together "-$agent_pid" "$command_pid"; fi
wait $launcher_pid || { tail -n 3 ../stderr; exit 2; }
lost_count=$(grep -c '"node_fenced"' ../events.jsonl)
joined_count=$(($(grep -c '"node_started"' ../events.jsonl) - 7))
echo "expected: $lost_count new spares; got: $joined_count"
[ "$joined_count" -ge "$lost_count" ]
