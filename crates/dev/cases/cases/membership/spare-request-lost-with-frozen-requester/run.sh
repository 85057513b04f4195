#!/bin/bash
# The host that runs --spare-command freezes before the command has submitted anything, and never returns. The
# command's lock then stays, as a crashed host's does on a file server. CONTROL=1 kills that host, which frees the lock.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -DSTEP_COUNT=100 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
# The first call stands for an sbatch that waits for a busy controller.
cat > ../request.sh <<SCRIPT
if mkdir ../first-call 2> /dev/null; then echo "\$PPID \$\$" > ../requester; exec sleep 100; fi
exec "$respare" agent --join --ranks 2 --checkpoint-interval 300ms -- "$model"
SCRIPT
close_gate 50
timeout 100 "$respare" run --ranks 2 --checkpoint-interval 300ms --spare-command '. ../request.sh' \
    --events ../events.jsonl -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 2
kill -KILL -- "-$(get_rank_node ../events.jsonl 1 pid)"
wait_until test -s ../requester
wait_until has_event_count ../events.jsonl redundancy_restored 1
read -r agent_pid command_pid < ../requester
if [ -n "${CONTROL:-}" ]; then kill_together "-$agent_pid" "$command_pid"; else kill -STOP -- "-$agent_pid" "$command_pid"; fi
wait_until has_event_count ../events.jsonl node_fenced 2

# The job has started with 7 nodes. 30 s are 15 failure timeouts.
deadline=$((SECONDS + 30))
until has_event_count ../events.jsonl node_started 9 || [ $SECONDS -ge $deadline ]; do sleep 0.1; done
joined_count=$(($(grep -c '"node_started"' ../events.jsonl) - 7))
kill -KILL "$command_pid" 2> /dev/null || true
open_gates
wait $launcher_pid || { tail -n 3 ../stderr; exit 2; }
echo "expected: 2 new spares; got: $joined_count"
[ "$joined_count" -ge 2 ]
