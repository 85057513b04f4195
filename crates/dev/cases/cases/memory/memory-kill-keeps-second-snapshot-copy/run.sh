#!/bin/bash
# A worker has 160 MiB and a state of 36 MiB. Its rank needs 42 MiB more for a moment, which fits beside one snapshot. After the
# first OOM kill, the repeated step must have that room. CONTROL=1 uses blocking mode from the start. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then mode=blocking; else mode=auto; fi
run_with_memory_limits << SCRIPT
start_agents 3 160M --ranks 1 --parity 1 --spares 1 --checkpoint-interval 15s --checkpoint-mode $mode -- /run/binaries/model 2> stderr
wait_for_event epoch_saved 2
[ "\$(count_oom_kills)" = 0 ] || exit 2
touch /run/begin-peak
while ((\$(count_events job_finished) == 0)); do sleep 0.5; done
grep 'killed\|fenced\|takes over' stderr
echo "expected: status succeeded, oom_kill_count <= 1"
echo "got: \$(grep job_finished events.jsonl | head -1), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && [ "\$(count_oom_kills)" -le 1 ]
SCRIPT
