#!/bin/bash
# Each node has a cgroup limit of 160 MiB, and the state has 60 MiB, so the job uses blocking mode (2 copies). One worker
# is killed with no spare left, and a parity node must take over. CONTROL=1 provides a spare. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$common_directory/growing_state.c" -o "$model" -L"$build_directory" -lrespare || exit 2
if [ -n "${CONTROL:-}" ]; then spare_count=1; else spare_count=0; fi
run_with_memory_limits << SCRIPT
start_agents $((5 + spare_count)) 160M --ranks 3 --parity 2 --spares $spare_count --checkpoint-interval 5s -- /run/binaries/model 60 60 2400 /run/release /run/release
wait_for_event epoch_saved 1
# No event shows when the parity nodes have reserved the buffers of the next epoch.
sleep 4
replace_worker 3
finish_job
echo "expected: status succeeded after one recovery, oom_kill_count=0"
echo "got: \$(grep job_finished events.jsonl | head -1), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && grep -q recovery_completed events.jsonl &&
    [ "\$(count_oom_kills)" = 0 ]
SCRIPT
