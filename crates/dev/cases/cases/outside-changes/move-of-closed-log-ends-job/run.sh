#!/bin/bash
# The user rotates a log that the program has closed, and to which it has appended since the last epoch. The job must succeed, and
# both logs together must have every line once, as under mpiexec. With CONTROL=1 all appends are published before the move.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 20
    export GATE_FILE_10=$work_directory/first-gate
    touch "$GATE_FILE_10"
    timeout -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'closed in step 9' "$PWD.stdout"
    [ -n "${CONTROL:-}" ] || { rm "$GATE_FILE_10"; wait_until grep -qs 'closed in step 19' "$PWD.stderr"; }
    mv log log.1
    rm -f "$GATE_FILE_10"
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    cat log.1 log 2> /dev/null | cmp -s - <(seq 0 29) && echo lines=complete || echo "lines=$(cat log* | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 lines=complete" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 5s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1; exit 1; }
