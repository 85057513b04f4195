#!/bin/bash
# The user edits a steering file in place, which a Fortran program holds open and reads again later. A checkpoint falls between
# the edit and that read. The program must see the edit, as under mpiexec. With CONTROL=1 the edit precedes the job.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cd "$work_directory"
mpifort.openmpi -O1 "$case_directory/model.f90" -o "$model" || exit 2
event_log=$work_directory/events.jsonl

has_new_epochs_or_ended() { has_event_count "$event_log" epoch_saved "$1" || has_event_count "$event_log" job_finished 1; }

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    if [ -n "${CONTROL:-}" ]; then echo 400; else echo 200; fi > steering.txt
    close_gate 75
    timeout -k 5 60 "$@" "$model" < /dev/null 2> "$PWD.stderr" &
    wait_until grep -qs 'waiting at the gate' "$PWD.stderr"
    [ -n "${CONTROL:-}" ] || echo 400 > steering.txt
    [ "$1" != "$respare" ] || wait_until has_new_epochs_or_ended $(($(grep -c epoch_saved "$event_log" || true) + 2))
    open_gates
    wait $! && echo status=0 || echo "status=$?"
}

expected=$(run_job "${mpiexec[@]}" -n 2 | xargs)
[ "$expected" = "step_count=400 status=0" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 2 --checkpoint-interval 300ms --events "$event_log" -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 2; exit 1; }
