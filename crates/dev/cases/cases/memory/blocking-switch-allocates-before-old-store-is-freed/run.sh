#!/bin/bash
# Each node has a cgroup limit of 160 MiB. The state grows from 40 MiB (3 copies fit) to 66 MiB (2 copies fit), so
# --checkpoint-mode auto must change to blocking mode. CONTROL=1 uses blocking mode from the start. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$common_directory/growing_state.c" -o "$model" -L"$build_directory" -lrespare || exit 2
if [ -n "${CONTROL:-}" ]; then mode=blocking; else mode=auto; fi
run_with_memory_limits << SCRIPT
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1s --checkpoint-mode $mode -- /run/binaries/model 40 66 2400 /run/grow /run/release
wait_for_event epoch_saved 3
touch /run/grow
wait_for_event epoch_saved \$((\$(count_events epoch_saved blocking) + 4)) blocking
finish_job
echo "expected: status succeeded, an epoch in blocking mode, no fenced node"
echo "got: \$(grep -m 1 job_finished events.jsonl || echo "the job does not finish"), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && grep -q '"mode":"blocking"' events.jsonl &&
    ! grep -q node_fenced events.jsonl
SCRIPT
