#!/bin/bash
# Each node has a cgroup limit of 160 MiB, and the program's peak is 82 MiB. It has read an array of 100 MiB that it never writes.
# One worker is killed. CONTROL=1 kills none. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
run_with_memory_limits << SCRIPT
echo madvise > /sys/kernel/mm/transparent_hugepage/enabled || exit 2
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1s -- /run/binaries/model
wait_for_event epoch_saved 2
[ -n "${CONTROL:-}" ] || replace_worker 1
touch /run/release
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded, oom_kill_count=0"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && [ "\$(count_oom_kills)" = 0 ]
SCRIPT
