#!/bin/bash
# With regions, the initialization's peak of 120 MiB fits the cgroup limit of 160 MiB beside a packed snapshot, but not beside an
# unpacked one. One worker is killed. CONTROL=1 sets a --node-memory with which the snapshots are packed. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then budget_option="--node-memory 70MiB"; else budget_option=; fi
run_with_memory_limits << SCRIPT
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --snapshot regions --checkpoint-interval 1s $budget_option -- /run/binaries/model
wait_for_event epoch_saved 2
[ "\$(count_oom_kills)" = 0 ] || exit 2
replace_worker 1
touch /run/release
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded after a recovery"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && grep -q recovery_completed events.jsonl
SCRIPT
