#!/bin/bash
# The program has removed `inbox/request`, and that removal is published. The user creates the name again. The program's listing
# must have it, and the rename of `inbox` must move it, as under mpiexec. With CONTROL=1 the user's file has another name.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
name=request${CONTROL:+2}

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir inbox
    echo first > inbox/request
    close_gate 18
    timeout -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs removed "$PWD.stdout"
    echo second > "inbox/$name"
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    cat "$PWD.stdout"
    ls -d -- */*
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 removed listed=$name final/$name" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 10s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $actual == status=* ]] || exit 2
[ "$actual" = "$expected" ] || { echo "WRONG: the program has missed the user's file"; exit 1; }
