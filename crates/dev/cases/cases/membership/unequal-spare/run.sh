#!/bin/bash
# The workers have one CPU for two ranks, and the spare has two CPUs. It must be able to take over.
. "$(dirname "$0")/../../common/common.sh"
compile_c
cd "$work_directory"
(umask 077; head -c 32 /dev/urandom | base64 > secret)
read -r first_cpu second_cpu <<< "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2])')"
start_agent() {
    timeout 60 taskset -c "$2" "$respare" agent --ranks 4 --ranks-per-node 2 --parity 1 --spares 1 --checkpoint-interval 200ms \
        --unrecoverable-timeout 5s --events events.jsonl --secret-file secret --seeds 127.0.0.1:17100 \
        --listen 127.0.0.1:$((17100 + $1)) -- "$model" >> log 2>&1 < /dev/null &
}
wait_for_text() { until grep -qs "$1" events.jsonl || ((SECONDS > 30)); do sleep 0.05; done; }
close_gate 200
for index in 0 1 2; do start_agent $index "$first_cpu"; done
wait_for_text epoch_saved
start_agent 3 "$first_cpu,$second_cpu"
wait_for_text '"role":"spare"'
node=$(grep -m1 '"role":"worker"' events.jsonl | sed 's/.*"node":\([0-9]*\).*/\1/')
kill -KILL "$(grep "\"node_started\",\"node\":$node," events.jsonl | sed 's/.*"pid":\([0-9]*\).*/\1/')"
open_gates
wait 2> /dev/null
grep -E 'node_fenced|job_finished' events.jsonl | cut -c1-200
grep -q '"succeeded"' events.jsonl && [ "$(grep -c node_fenced events.jsonl)" = 1 ]
