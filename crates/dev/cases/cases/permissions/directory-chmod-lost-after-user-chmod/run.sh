#!/bin/bash
# The user opens a published directory to others, and the program later makes it private again. It must end with the program's
# mode, as under mpiexec. CONTROL=1 omits the user's chmod.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    close_gate 10
    timeout -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs created "$PWD.stdout"
    [ -n "${CONTROL:-}" ] || chmod 755 output
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    stat -c mode=%a output
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 mode=700" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $actual == status=* ]] || exit 2
[ "$actual" = "$expected" ] || { echo "WRONG: the program's chmod is not published"; exit 1; }
