#!/bin/bash
# The program completes a restart directory under a temporary name, and renames it. A consumer archives `restart` as soon as that
# name exists, and must get all of its files, as under mpiexec. With CONTROL=1 it waits for a marker file that follows the rename.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
awaited_path=restart${CONTROL:+.done}

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 10
    timeout -k 5 100 "$@" "$model" "${CONTROL:+marker}" < /dev/null 2> "$PWD.stderr" &
    until [ -e "$awaited_path" ] || ! kill -0 $! 2> /dev/null; do sleep 0.005; done
    mv restart archived
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    echo "archived_count=$(find archived -type f | wc -l) remaining_count=$(find restart -type f 2> /dev/null | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 archived_count=2000 remaining_count=0" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 1s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { tail -n 1 "$work_directory"/launch.*.stderr; exit 1; }
