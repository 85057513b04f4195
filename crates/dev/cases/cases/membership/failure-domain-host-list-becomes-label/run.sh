#!/bin/bash
# A line of --failure-domain-file lists its hosts as Slurm prints them, with a comma: "HOST,gpu[01-02] rack1". The agent must
# get the label "rack1", or refuse the line. CONTROL=1 lists only HOST.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=host-list
hosts=$(hostname); [ -n "${CONTROL:-}" ] || hosts+=',gpu[01-02]'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo "$hosts rack1" > ../domains
(umask 077; head -c 32 /dev/urandom | base64 > ../secret)
timeout -s KILL 60 "$respare" agent --ranks 1 --parity 0 --spares 0 --seeds 127.0.0.1:7000 --secret-file ../secret \
    --failure-domain-file ../domains --events "$event_log" -- "$model" 'test -e finish' < /dev/null &> ../log &
agent_pid=$!
is_refused() { grep -q 'error.*--failure-domain-file' ../log; }
has_started_or_refused() { is_refused || has_event_count "$event_log" job_started 1; }
wait_until has_started_or_refused
is_refused || check_value "$("$respare" status --json --secret-file ../secret | sed 's/.*"failure_domain":"\([^"]*\)".*/\1/')" rack1
touch finish
wait $agent_pid || true
[ "$failure_count" = 0 ]
