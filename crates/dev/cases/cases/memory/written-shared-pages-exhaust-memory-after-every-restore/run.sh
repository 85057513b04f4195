#!/bin/bash
# No fault. Each node has a cgroup limit of 160 MiB, which holds the state of 100 MiB and its whole packed snapshot. The program
# starts to write the pages that its holder keeps. CONTROL=1 omits --share-unwritten-pages. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then sharing_option=; else sharing_option=--share-unwritten-pages; fi
run_with_memory_limits << SCRIPT
start_agents 3 160M --ranks 1 --parity 1 --spares 1 --checkpoint-interval 4s $sharing_option -- /run/binaries/model
wait_for_event epoch_saved 2
[ "\$(count_oom_kills)" = 0 ] && { [ -z "$sharing_option" ] || grep -qs respare-holder /proc/*/comm; } || exit 2
touch /run/write
until grep -q job_finished events.jsonl; do sleep 0.5; done
echo "expected: status succeeded"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills)"
grep -q '"status":"succeeded"' events.jsonl
SCRIPT
