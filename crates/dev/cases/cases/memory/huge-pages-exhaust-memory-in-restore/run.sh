#!/bin/bash
# Each node has a cgroup limit of 160 MiB, and transparent huge pages only on request. The state of 60 MiB lies in an array
# of 114 MiB whose rows are partly used. One worker is killed. CONTROL=1 uses rows without padding. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then row_kib=40; else row_kib=76; fi
run_with_memory_limits << SCRIPT
echo madvise > /sys/kernel/mm/transparent_hugepage/enabled || exit 2
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1s -- /run/binaries/model $row_kib
wait_for_event epoch_saved 2
[ "\$(count_oom_kills)" = 0 ] || exit 2
replace_worker 1
touch /run/release
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded after one recovery, oom_kill_count=0"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && grep -q recovery_completed events.jsonl && [ "\$(count_oom_kills)" = 0 ]
SCRIPT
