#!/bin/bash
# No fault. Each node has a cgroup limit of 160 MiB, and the state is a shm_open segment of 36 MiB, less than a quarter of it.
# CONTROL=1 keeps the same state in anonymous memory. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then storage=anonymous; else storage='file'; fi
run_with_memory_limits << SCRIPT
start_agents 3 160M --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1s -- /run/binaries/model $storage
# Waits for two epochs of at least 10 MB.
until grep -q job_finished events.jsonl || ((\$(count_events epoch_saved '"state_bytes":[0-9]\{8\}') >= 2)); do sleep 0.5; done
touch /run/release
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded, oom_kill_count=0"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl && [ "\$(count_oom_kills)" = 0 ]
SCRIPT
