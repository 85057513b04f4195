#!/bin/bash
# The user edits a published symbolic link with `sed -i`, which replaces it with a regular file. The program later renames the
# directory, which must keep that file, as under mpiexec. With CONTROL=1 the program inspects that path before the rename.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    echo original > namelist
    close_gate 10
    timeout -k 5 60 "$@" "$model" "${CONTROL:+stat}" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs linked "$PWD.stdout"
    sed -i s/original/edited/ run/namelist
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    echo "namelist=$(cat final/namelist) edited_file_count=$(grep -rlx edited . | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 namelist=edited edited_file_count=1" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 300ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
