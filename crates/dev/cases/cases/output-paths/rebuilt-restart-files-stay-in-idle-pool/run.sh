#!/bin/bash
# Each node has a cgroup limit of 160 MiB, in which 3 copies of a restart file of 42 MiB fit. One worker is killed, and
# its replacement must fit too. CONTROL=1 saves the same state as a registered array. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare || exit 2
if [ -n "${CONTROL:-}" ]; then state_kind=array; else state_kind=files; fi
run_with_memory_limits << SCRIPT
start_agents 7 160M --ranks 3 --snapshot regions --checkpoint-interval 1s -- /run/binaries/model $state_kind
wait_for_event epoch_saved 3
replace_worker 4
finish_job
echo "expected: status succeeded after one recovery, oom_kill_count=0"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && grep -q recovery_completed events.jsonl &&
    [ "\$(count_oom_kills)" = 0 ]
SCRIPT
