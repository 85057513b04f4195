#!/bin/bash
# During the job, the user gives its output directory to a project's group and sets the setgid bit. Later files must get that
# group, as under mpiexec. With CONTROL=1 the user does so before the job. Needs root, for another group.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

share_directory() { chgrp 65534 output && chmod g+s output; }

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir output
    [ -z "${CONTROL:-}" ] || share_directory
    close_gate 10
    timeout -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs closed "$PWD.stdout"
    share_directory
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    stat -c group_id=%g output/history.2
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 group_id=65534" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 300ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
