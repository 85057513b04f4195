#!/bin/bash
# The user redirects the launcher's stdout to `current/job.log`, and the program renames that directory. The renamed log must get
# all of stdout, as under mpiexec. With CONTROL=1 the log is beside the directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir current
    local log_path
    log_path=$([ -n "${CONTROL:-}" ] || echo current/)job.log
    close_gate 10
    timeout -k 5 60 "$@" "$model" < /dev/null > "$log_path" 2> "$PWD.stderr" &
    wait_until grep -qs started "$log_path"
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    cat "${log_path/current/year1}"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 started result=42" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 2; exit 1; }
