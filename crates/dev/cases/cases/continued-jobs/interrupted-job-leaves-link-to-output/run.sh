#!/bin/bash
# A job is interrupted after it has published a closed output. The next job compresses that file with gzip, which refuses a
# file with a second hard link. It must leave the files that it leaves under mpiexec. With CONTROL=1 the first job succeeds.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$work_directory/shell_commands"

# run_two_jobs LAUNCHER...
run_two_jobs() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 10
    timeout --foreground -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs closed "$PWD.stdout"
    if [ -n "${CONTROL:-}" ]; then open_gates; else kill -HUP $!; fi
    wait $! || true
    open_gates
    timeout -k 5 60 "$@" "$work_directory/shell_commands" 'gzip history.txt 2>&1; echo gzip_status=$?' < /dev/null 2> "$PWD.stderr"
    echo "status=$?" history.*
}

expected=$(run_two_jobs "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "gzip_status=0 status=0 history.txt.gz" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_two_jobs "$respare" run --ranks 1 --checkpoint-interval 10s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
