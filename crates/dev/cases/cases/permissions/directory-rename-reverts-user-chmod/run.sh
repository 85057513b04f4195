#!/bin/bash
# The user makes a published directory private, and the program later renames it. It must keep that mode, as under mpiexec. With
# CONTROL=1 the program inspects the directory before the rename.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
umask 022

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 10
    timeout -k 5 60 "$@" "$model" "${CONTROL:+stat}" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs closed "$PWD.stdout"
    chmod 700 output
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    stat -c mode=%a final
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 mode=700" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 300ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
