#!/bin/bash
# A process of another cgroup exceeds its own memory limit. Some epochs later, an operator kills a rank. The job has ample memory, and must
# stay in background mode. CONTROL=1 omits the other process. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
{ echo "CONTROL=${CONTROL:-}"; cat << 'SCRIPT'; } | run_with_memory_limits
start_agents 3 300M --ranks 1 --parity 1 --spares 0 --checkpoint-interval 200ms -- /run/binaries/model
wait_for_event epoch_saved 2
if [ -z "$CONTROL" ]; then
    mkdir /sys/fs/cgroup/other && echo 8M > /sys/fs/cgroup/other/memory.max || exit 2
    (echo $BASHPID > /sys/fs/cgroup/other/cgroup.procs; exec tail /dev/zero)
    grep -q "oom_kill 1" /sys/fs/cgroup/other/memory.events || exit 2
fi
wait_for_event epoch_saved $(($(count_events epoch_saved) + 2))
kill -KILL "$(sed -nE 's/.*rank_started".*"pid":([0-9]+).*/\1/p' events.jsonl)"
wait_for_event recovery_completed 1
wait_for_event epoch_saved $(($(count_events epoch_saved) + 5))
last_mode=$(sed -nE 's/.*epoch_saved".*"mode":"([a-z]+)".*/\1/p' events.jsonl | tail -n 1)
finish_job
echo "expected: mode=background; got: mode=$last_mode in the fifth epoch after the kill, oom_kill_count=$(count_oom_kills)"
(($(count_events job_finished succeeded) > 0 && $(count_oom_kills) == 0)) || exit 2
[ "$last_mode" = background ] && exit 0
echo "WRONG: an OOM kill in another cgroup has put the job into blocking mode for good"
exit 1
SCRIPT
