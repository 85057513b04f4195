#!/bin/bash
# On one host, a job passes through three commands. A take-over is refused and cancelled, and nodes die on both sides.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
logs=$work_directory

# start_job NAME [OPTION...]: without periodic epochs, a recovery after a take-over reads the copied shards.
start_job() {
    "$respare" run --ranks 3 --spares 2 --checkpoint-interval 1h --failure-timeout 5s --events "$logs/$1.jsonl" \
        --on-finish "echo $1 \$RESPARE_EXIT_STATUS \$(wc -l < sums.txt) >> finished" "${@:2}" -- "$model" 7 \
        > "$logs/$1.out" 2> "$logs/$1.err" < "${input:-/dev/null}" &
}
wait_for_events() {
    local deadline=$((SECONDS + 60))
    until [ "$(cat "$logs/$1.jsonl" 2> /dev/null | grep -c "$2")" -ge "${3:-1}" ]; do
        [ $SECONDS -lt $deadline ] || { echo "$1 has no event $2"; tail -n 30 "$logs"/*.err; exit 1; }
        sleep 0.02
    done
}
check_equal() { [ "$2" = "$3" ] || { echo "$1: got '$2', expected '$3'"; tail -n 30 "$logs"/*.err; exit 1; }; }
check_status() { local status=0; wait "$2" || status=$?; check_equal "the status of $1" $status "$3"; }
# list_agents NAME ROLE
list_agents() {
    python3 - "$logs/$1.jsonl" "$2" <<'PYTHON'
import json, sys
pids, roles = {}, {}
for event in map(json.loads, open(sys.argv[1]).read().split("\n")[:-1]):
    if event["event"] == "node_started": pids[event["node"]] = event["pid"]
    if event["event"] in ("role_assigned", "node_fenced"): roles[event["node"]] = event.get("role")
print(*(pid for node, pid in pids.items() if roles.get(node) == sys.argv[2]), sep="\n")
PYTHON
}

mkdir "$work_directory"/{reference,campaign}
cd "$work_directory/reference"
seq 10000 > "$logs/input"
input=$logs/input start_job reference
check_status reference $! 7
cd ../campaign
start_job early --take-over
check_status "a take-over without a job" $! 69
check_equal "its files" "$(ls -A)" ""

for step in 20 40 50; do export "GATE_FILE_$step=$logs/gate-$step"; touch "$logs/gate-$step"; done
input=$logs/input start_job first
first_pid=$!
wait_for_events first epoch_saved
start_job refused --take-over --parity 1
check_status "a take-over with other options" $! 2

# A stopped rank prevents the epoch that a take-over begins with.
rank_pid=$(grep -m 1 rank_started "$logs/first.jsonl" | grep -oP '"pid":\K\d+')
kill -STOP "$rank_pid"
start_job cancelled --take-over
wait_for_events cancelled node_started 7
kill -TERM $!
check_status "a cancelled take-over" $! 143
start_job second --take-over
second_pid=$!
wait_for_events second node_started 7
kill -KILL "$(list_agents first parity | head -n 1)" "$(grep -m 1 node_started "$logs/second.jsonl" | grep -oP '"pid":\K\d+')"
kill -CONT "$rank_pid"
check_status first $first_pid 75
wait_for_events second recovery_completed
check_equal generations "$(cat "$logs"/{first,second}.jsonl | grep -c recovery_started)" 1

mapfile -t agent_pids < <(list_agents second worker)
kill -KILL "${agent_pids[@]:0:2}"
wait_for_events second recovery_completed 2
rm "$logs/gate-20"
start_job third --take-over
third_pid=$!
check_status second $second_pid 75
wait_for_events third recovery_completed
kill -USR2 $third_pid
wait_for_events third signal_forwarded
# The epoch of the drain follows the signal.
mapfile -t worker_nodes < <(grep '"role":"worker"' "$logs/third.jsonl" | grep -oP '"node":\K\d+')
"$respare" drain "${worker_nodes[@]:0:2}" > /dev/null
rm "$logs"/gate-*
check_status third $third_pid 7

check_equal --on-finish "$(cat finished)" "third 7 60"
check_equal signals "$(cat signals.txt)" 1
check_equal files "$(ls -A)" $'finished\nsignals.txt\nsums.txt'
cmp sums.txt ../reference/sums.txt
cat "$logs"/{first,refused,cancelled,second,third}.out | diff - "$logs/reference.out"
