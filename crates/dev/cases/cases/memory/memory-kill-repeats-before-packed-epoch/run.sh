#!/bin/bash
# No fault. Each node has a cgroup limit of 160 MiB. The program's peak of 124 MiB fits beside a packed snapshot, but not beside
# an unpacked one. CONTROL=1 sets a --node-memory with which the first epoch is packed. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then budget_option="--node-memory 80MiB"; else budget_option=; fi
run_with_memory_limits << SCRIPT
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --checkpoint-interval 5m $budget_option -- /run/binaries/model
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl
SCRIPT
