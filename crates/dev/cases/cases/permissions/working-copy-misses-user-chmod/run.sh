#!/bin/bash
# The user makes a published file private while the program holds it open. The program later closes and renames it. The mode must
# last. With CONTROL=1 the user changes nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 open 0 history.part wc' '0 write 0 8 1' 'await 1' '0 close 0' '0 rename history.part history' > "$operations"
umask 022

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    [ -n "${CONTROL:-}" ] || chmod 600 history.part
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    stat -c mode=%a history
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 mode=600" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 mode=644" ] || echo "WRONG: the renamed file has lost the user's mode"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
