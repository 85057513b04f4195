#!/bin/bash
# The user renames the launch directory of a running job. The job must succeed in the renamed directory, as under mpiexec. With
# CONTROL=1 the rename follows the job's end.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    local directory
    directory=$(mktemp -d "$work_directory/launch.XXXX")
    cd "$directory"
    close_gate 10
    timeout -k 5 90 "$@" "$model" < /dev/null 2> "$directory.stderr" &
    wait_until grep -qs 'started$' "$directory.stderr"
    [ -n "${CONTROL:-}" ] || mv "$directory" "$directory.renamed"
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    [ -z "${CONTROL:-}" ] || mv "$directory" "$directory.renamed"
    echo "result=$(cat "$directory.renamed/result" 2> /dev/null || echo absent)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 result=complete" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 300ms --unrecoverable-timeout 20s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1; exit 1; }
