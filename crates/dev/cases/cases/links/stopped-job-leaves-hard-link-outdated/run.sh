#!/bin/bash
# The publishing node pauses while it appends to a file with a hard link that no search finds: the name of its directory stands
# for a large file system. The job is then interrupted, or killed and followed by another. The link must have the line.
# CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/paused_appender.sh"

for signal_name in HUP KILL; do
    mkdir -p "$work_directory/$signal_name"/{launch,.respare-unsearched}
    cd "$work_directory/$signal_name/launch"
    echo header > log
    ln log ../.respare-unsearched/link
    pause_publisher
    mapfile -t agent_pids < <(list_agent_pids ../events.jsonl)
    if [ $signal_name = KILL ]; then kill_together "${agent_pids[@]/#/-}" "$launcher_pid"; else kill -HUP "$launcher_pid"; fi
    wait "$launcher_pid" 2> /dev/null || true
    wait_until have_all_agents_exited ../events.jsonl
    open_gates
    if [ $signal_name = KILL ]; then
        # Its program finds no `log` in its own directory.
        timeout -k 5 60 "$respare" run --ranks 1 -- sh -c "mkdir next; cd next; exec $model" < /dev/null 2> ../next.stderr
    fi
    actual=$(xargs < ../.respare-unsearched/link)
    echo "$signal_name: expected 'header job_line', got '$actual'"
    [ "$actual" = "header job_line" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
