#!/bin/bash
# No fault. Each node has a cgroup limit of 160 MiB. The program's peak of 124 MiB fits beside a packed snapshot, but not beside
# an unpacked one. It runs in a wrapper, `model | cat`. With CONTROL=1 the wrapper uses `exec`. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then wrapper="exec /run/binaries/model"; else wrapper="/run/binaries/model | cat"; fi
run_with_memory_limits << SCRIPT
start_agents 4 160M --ranks 2 --parity 1 --spares 1 --checkpoint-interval 5m -- bash -c "$wrapper"
until grep -q job_finished events.jsonl; do sleep 0.5; done
blocking_epoch_count=\$(count_events epoch_saved '"mode":"blocking"')
echo "expected: status succeeded"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills), blocking_epoch_count=\$blocking_epoch_count"
grep -q '"status":"succeeded"' events.jsonl && exit 0
((\$(count_oom_kills) > 0 && blocking_epoch_count == 0)) || exit 2
echo "WRONG: no packed epoch has followed the OOM kills"
exit 1
SCRIPT
