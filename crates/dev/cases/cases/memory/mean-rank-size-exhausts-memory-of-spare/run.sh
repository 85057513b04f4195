#!/bin/bash
# Each node has a cgroup limit of 160 MiB. Three workers have one rank of 56 MiB each, and the last has six ranks of 8 MiB. That one
# is killed. CONTROL=1 gives the first three 8 MiB too. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then large_mib=8; else large_mib=56; fi
run_with_memory_limits << SCRIPT
start_agents 6 160M --ranks 9 --ranks-per-node 6 --parity 1 --spares 1 --checkpoint-interval 1m \
    -- -n 3 --ranks-per-node 1 /run/binaries/model $large_mib : -n 6 /run/binaries/model 8
wait_for_event epoch_saved 1
[ "\$(count_oom_kills)" = 0 ] || exit 2
node=\$(sed -nE 's/.*rank_started","rank":8,"node":([0-9]+).*/\1/p' events.jsonl)
kill -KILL -- "-\$(sed -nE "s/.*node_started\",\"node\":\$node,\"pid\":([0-9]+).*/\1/p" events.jsonl)"
wait_for_event recovery_completed 1
touch /run/release
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded after one recovery, fenced_count=1, oom_kill_count=0"
echo "got: \$(grep -m 1 job_finished events.jsonl), fenced_count=\$(count_events node_fenced), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && ((\$(count_events node_fenced) == 1 && \$(count_oom_kills) == 0))
SCRIPT
