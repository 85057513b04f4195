#!/bin/bash
# A job of 64 workers runs under a limit of open files that its start accepts, and `respare run --take-over` moves it.
# The take-over must succeed or be refused, without the loss of a node or of the job. CONTROL=1 sets a limit of 1,024.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/job_events.sh"
descriptor_limit=${DESCRIPTOR_LIMIT:-300}
[ "${CONTROL:-}" != 1 ] || descriptor_limit=1024
mkdir "$work_directory/launch"
cd "$work_directory/launch"
job_pids=()
trap 'kill -HUP "${job_pids[@]}" 2> /dev/null || true; wait; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT

# start_job NAME [OPTION]: the program runs until the case ends it.
start_job() {
    (ulimit -n "$descriptor_limit" && exec "$respare" run --ranks "${RANK_COUNT:-64}" --checkpoint-interval 1s --unrecoverable-timeout 10s \
        --events "../$1.jsonl" "${@:2}" -- "$build_directory/respare-workload" --steps 100000000 --state-size 64KiB \
        < /dev/null > /dev/null 2> "../$1.stderr") &
    job_pids+=($!)
}
has_exited() { ! kill -0 "$1" 2> /dev/null; }
has_started_or_exited() { has_event_count ../first.jsonl epoch_saved 2 || has_exited "${job_pids[0]}"; }

start_job first
wait_until has_started_or_exited
if has_exited "${job_pids[0]}"; then
    grep 'raise `ulimit' ../first.stderr && { echo "RIGHT: the limit is refused"; exit 0; }
    exit 2
fi
! grep -q node_fenced ../first.jsonl || exit 2

start_job second --take-over
for _ in $(seq 600); do
    if has_event_count ../second.jsonl job_taken_over 1 && sed -n '/job_taken_over/,$p' ../second.jsonl | grep -q epoch_saved; then break; fi
    if has_exited "${job_pids[1]}"; then break; fi
    sleep 0.1
done
fences=$(grep -h node_fenced ../first.jsonl ../second.jsonl | grep -o '"reason":"[^"]*"' | grep -v -i 'drained\|taken over\|take-over' | sort | uniq -c || true)
outcome=$(grep -h job_finished ../first.jsonl ../second.jsonl | head -n 1 || true)
is_taken_over=$(grep -c job_taken_over ../second.jsonl || true)
if [ -z "$fences$outcome" ] && { [ "$is_taken_over" = 1 ] || has_exited "${job_pids[1]}"; }; then echo RIGHT; exit 0; fi
printf 'WRONG: is_taken_over=%s %s\n%s\n' "$is_taken_over" "$outcome" "$fences"
exit 1
