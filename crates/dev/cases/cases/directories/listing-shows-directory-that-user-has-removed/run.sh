#!/bin/bash
# The user archives a finished, published directory. Several epochs later, the program lists its parent, and must not find it, as
# under mpiexec. With CONTROL=1 the program first makes a call with the path of that directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl

wait_for_epochs() { wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 3)); }

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 10
    timeout -k 5 60 "$@" "$model" "${CONTROL:+stat}" < /dev/null 2> "$PWD.stderr" &
    wait_until test -s output/month1/history
    [ "$1" != "$respare" ] || wait_for_epochs
    mv output/month1 "$PWD.archived"
    [ "$1" != "$respare" ] || wait_for_epochs
    open_gates
    wait $! && echo status=0 || echo "status=$?"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "entry_count=0 status=0" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 200ms --events "$event_log" -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
