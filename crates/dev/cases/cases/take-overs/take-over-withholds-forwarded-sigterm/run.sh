#!/bin/bash
# After a take-over, a program without a SIGTERM handler writes a file. Only `respare run` then gets SIGTERM, as from `timeout`;
# proctrack/cgroup does not signal the ranks either. The job must end within Slurm's default KillWait of 30 s, and publish
# that file. CONTROL=1 omits the take-over.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2

# start_launcher OPTION...
start_launcher() {
    "$respare" run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 10m --events ../events.jsonl "$@" -- "$model" \
        < /dev/null >> ../stdout 2>> ../stderr &
    launcher_pid=$!
}
close_gate 3
export GATE_FILE_2=$work_directory/first-gate
touch "$GATE_FILE_2"
start_launcher
wait_until has_event_count ../events.jsonl epoch_saved 1
if [ -z "${CONTROL:-}" ]; then
    start_launcher --take-over
    wait_until has_event_count ../events.jsonl job_handed_over 1
fi
rm "$GATE_FILE_2"
wait_until grep -q 'the restart is written' ../stderr
kill -TERM "$launcher_pid"
wait_until has_event_count ../events.jsonl signal_forwarded 1
if timeout 30 tail --pid="$launcher_pid" -f /dev/null; then
    status=0
    wait "$launcher_pid" || status=$?
    if [ "$status" != 143 ] || [ ! -e restart ]; then echo "INVALID CASE: status $status: $(tail -n 3 ../stderr)"; exit 2; fi
    echo RIGHT
    exit 0
fi
kill -KILL "$launcher_pid"
tail -n 3 ../stderr
echo "WRONG: the ranks still run 30 s after SIGTERM; published files: [$(ls)]"
exit 1
