#!/bin/bash
# A take-over of 32 workers must be refused while either command has too few open files, and must succeed without the loss
# of a node at the limit that the refusal names.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/job_events.sh"
job_pids=()
trap 'kill -HUP "${job_pids[@]}" 2> /dev/null || true; wait; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT

# run_job NAME LIMIT [OPTION]: the program runs until the case ends it.
run_job() {
    ulimit -n "$2" && exec "$respare" run --ranks 32 --checkpoint-interval 1s --failure-timeout 10s --events "$work_directory/$1.jsonl" \
        "${@:3}" -- "$build_directory/respare-workload" --steps 100000000 --state-size 64KiB < /dev/null > /dev/null 2> "$work_directory/$1.stderr"
}
start_job() { run_job "$@" & job_pids+=($!); }
# get_required_limit NAME LIMIT [OPTION]: prints the limit that the command's refusal names.
get_required_limit() {
    (run_job "$@") || true
    grep -oP 'needs at least \K[0-9]+' "$work_directory/$1.stderr" || { echo "WRONG: $1 was not refused" >&2; exit 1; }
}
has_moved() { sed -n '/job_taken_over/,$p' "$work_directory/second.jsonl" 2> /dev/null | grep -q epoch_saved; }

mkdir "$work_directory"/{lowest,launch}
cd "$work_directory/lowest"
start_limit=$(get_required_limit low-start 100)
start_job lowest "$start_limit"
wait_until has_event_count ../lowest.jsonl epoch_saved 2
take_over_limit=$(get_required_limit low-job 1024 --take-over)
fences=$(grep node_fenced ../lowest.jsonl || true)
kill -HUP "${job_pids[0]}"
wait "${job_pids[0]}" || true

cd ../launch
start_job first "$take_over_limit"
wait_until has_event_count ../first.jsonl epoch_saved 2
get_required_limit low-command $((take_over_limit - 1)) --take-over > /dev/null
start_job second "$take_over_limit" --take-over
wait_until has_moved
fences+=$(grep -h node_fenced ../first.jsonl ../second.jsonl | grep -o '"reason":"[^"]*"' | grep -v -i 'drained\|taken over\|take-over' || true)
[ -z "$fences" ] || { echo "WRONG: $fences"; exit 1; }
echo "RIGHT: start_limit=$start_limit take_over_limit=$take_over_limit"
