#!/bin/bash
# While the job runs, `find . -exec gzip` compresses the closed history files. The job must succeed with all of them, as under
# mpiexec. CONTROL=1 keeps `find` out of subdirectories.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...: prints the exit status and the content of all history files, compressed or not.
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 35
    timeout -k 5 60 "$@" "$model" < /dev/null 2> "$PWD.stderr" &
    wait_until grep -qs 'closed history.3' "$PWD.stderr"
    find . ${CONTROL:+-maxdepth 1} -name 'history.*.txt' -exec gzip {} +
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    find . -maxdepth 1 -name 'history.*' | sort | xargs -r zcat -f
}

expected=$(run_job "${mpiexec[@]}" -n 2 | xargs)
[ "$expected" = "status=0 step_10 step_20 step_30" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 2 --checkpoint-interval 1m -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 2; exit 1; }
