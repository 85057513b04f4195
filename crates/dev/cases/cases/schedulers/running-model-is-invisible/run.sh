#!/bin/bash
# `tail FILE` shows unpublished files, `checkpoint` publishes them, and the job's messages and log account for a
# failure, also if `respare run` is paused meanwhile. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
start_hosts 4
chmod 755 "$work_directory"
mkdir "$work_directory"/{launch,elsewhere} && cd "$work_directory/launch"
ln -s ../elsewhere work
export GATE_FILE_{10,20}
GATE_FILE_10=$work_directory/first-gate GATE_FILE_20=$work_directory/second-gate
touch "$GATE_FILE_10" "$GATE_FILE_20"
respare run --hosts 'n[0-3]' --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1h -- "$model" > /dev/null 2> ../stderr &
launcher_pid=$!
wait_until grep -q "saved epoch 1" ../stderr
respare tail --lines 100 ocean.output > ../followed-log &
log_follower_pid=$!
respare tail work/time.step > ../followed-step &

wait_until grep -qx "step 9" ../followed-log
wait_until grep -qx 09 ../followed-step
expect_equal "published before the checkpoint" "$(grep -sx "step 9" ocean.output)" ""
respare checkpoint
expect_equal "published after the checkpoint" "$(cat ocean.output work/time.step)" "$(seq -f "step %g" 0 9)"$'\n09'
expect_refusal "belongs to another user" setpriv --reuid=nobody --regid=nogroup --clear-groups respare status

rm "$GATE_FILE_10"
wait_until grep -qx "step 19" ../followed-log
wait_until grep -qx 19 ../followed-step
expect_equal "followed log" "$(cat ../followed-log)" "$(seq -f "step %g" 0 19)"

# The coordinator must survive, since its successor can repeat events.
host=$(respare status --json | python3 -c '
import json, sys
status = json.load(sys.stdin)
print([node["host"] for node in status["nodes"] if node["role"] == "worker" and node["node"] != status["coordinator"]][0])')
kill -STOP $launcher_pid
power_off "$host"
wait_until grep -q "rollback to epoch 2" ../followed-log
kill -CONT $launcher_pid
rm "$GATE_FILE_20"
wait $launcher_pid || expect_equal "status" $? 0
wait $log_follower_pid
expect_equal "last followed line" "$(tail -n 1 ../followed-log)" "step 29"
expect_equal "reports of the failure" "$(grep -c "is fenced" ../stderr) $(grep -c "on $host is fenced" ../stderr)" "1 1"
expect_equal "summary" "$(grep -c "job finished: succeeded; 1 failure cost [0-9.]* s of" ../stderr)" 1
event_log=$(sed -n 's/^respare: the event log is //p' ../stderr)
expect_equal "remaining records" "$(find .respare -mindepth 1)" "$event_log"
expect_equal "report" "$(respare report --output - "$event_log" | grep -o "Hosts of lost nodes: n.")" "Hosts of lost nodes: $host"
[ "$failure_count" = 0 ] || { cat ../stderr; exit 1; }
