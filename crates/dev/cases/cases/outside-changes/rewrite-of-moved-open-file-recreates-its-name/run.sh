#!/bin/bash
# The user moves a published file that the program holds open, and the program then overwrites it, as after a Fortran REWIND. The
# moved file must get that write, or the job must stop and say so. With CONTROL=1 the user does not move it.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 open 0 history +c' '0 pwrite 0 0 8 1' 'await 1' '0 pwrite 0 0 8 2' '0 close 0' > "$operations"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    cp history "$PWD.first"
    [ -n "${CONTROL:-}" ] || mv history moved
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    for name in *; do cmp -s "$name" "$PWD.first" && echo "$name=old" || echo "$name=new"; done
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 moved=new" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
if [[ $actual = status=[12]" moved=old" ]] && grep -qs 'while a rank h[eo]lds\? it open' "$work_directory"/launch.*.stderr; then exit 0; fi
[ "$actual" != "status=0 history=new moved=old" ] || echo "WRONG: the write has missed the moved file"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
