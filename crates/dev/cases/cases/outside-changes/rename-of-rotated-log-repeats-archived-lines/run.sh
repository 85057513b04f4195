#!/bin/bash
# The user rotates a closed log that has unpublished appends, and the program renames its directory before the next epoch. Both
# logs together must have every line once, unless the job reports a conflict. With CONTROL=1 all appends are published before the rotation.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job ROTATION LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir run
    close_gate 20
    export GATE_FILE_10=$work_directory/first-gate
    touch "$GATE_FILE_10"
    timeout -k 5 60 "${@:2}" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'closed in step 9' "$PWD.stdout"
    [ -n "${CONTROL:-}" ] || { rm "$GATE_FILE_10"; wait_until grep -qs 'closed in step 19' "$PWD.stderr"; }
    if [ "$1" = move ]; then mv run/log archived; else cp run/log archived; : > run/log; fi
    rm -f "$GATE_FILE_10"
    open_gates
    local status=0
    wait $! || status=$?
    if [ "$status" = 1 ] && grep -q 'log was changed from outside the job' "$PWD.stderr"; then echo conflict; return; fi
    echo "status=$status"
    cat archived final/log 2> /dev/null || true
}

expected="status=0 $(seq 0 19 | xargs)"
for rotation in ${ROTATIONS:-copytruncate move}; do
    actual=$(run_job "$rotation" "${mpiexec[@]}" -n 1 | xargs)
    [ "$actual" = "$expected" ] || { echo "INVALID CASE: mpiexec gave $actual"; exit 2; }
    actual=$(run_job "$rotation" "$respare" run --ranks 1 --checkpoint-interval 5s -- | xargs)
    if [ "$actual" = "$expected" ] || [ "$actual" = conflict ]; then echo "$rotation: RIGHT: $actual"; continue; fi
    [[ $actual == status=* ]] || { echo "$actual"; exit 2; }
    echo "$rotation: WRONG: the logs do not have each line once: $actual"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
