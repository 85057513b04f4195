#!/bin/bash
# A deadlocked program runs with --step-timeout. The job must fail after at most 5 rollbacks.
# CONTROL=1 omits the option, and shortens the failure timeout so that the hang detector ends the job within a minute.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
. "$common_directory/job_events.sh"
compile_unmodified
mkdir "$work_directory/job"
cd "$work_directory/job"
events=$work_directory/events.jsonl
timeout_options=(--step-timeout=3s)
if is_control; then timeout_options=(--failure-timeout=500ms --unrecoverable-timeout=30s); fi
timeout --signal=INT 110 "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms "${timeout_options[@]}" \
    --events "$events" -- "$model" < /dev/null 2> "$work_directory/stderr" &
job_pid=$! status=0
while kill -0 $job_pid 2> /dev/null; do
    if has_event_count "$events" recovery_started 10; then kill -INT $job_pid; break; fi
    sleep 0.2
done
wait $job_pid || status=$?
tail -n 1 "$work_directory/stderr"
saved_step=$(grep epoch_saved "$events" | tail -n 1 | sed -E 's/.*"step":([0-9]+).*/\1/')
echo "status=$status, expected 1; rollback_count=$(grep -c recovery_started "$events"); saved_step=$saved_step of a program with 60 steps"
[ $status = 1 ]
