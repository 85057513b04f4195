#!/bin/bash
# The user moves a closed log that has unpublished appends, and leaves a symbolic link at its name. The link must stay, and its target
# must get the appended line. With CONTROL=1 the user changes nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 sh echo 2 >> log' 'await 1' > "$operations"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    mkdir archive && echo 1 > log
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    wait_until grep -qs 'await 1' "$PWD.stderr"
    [ -n "${CONTROL:-}" ] || { mv log archive/log && ln -s archive/log log; }
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    echo "type=$(stat -c %F log) archived=$(cat archive/log 2> /dev/null)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 type=symbolic link archived=1 2" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval never -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 type=regular file archived=1" ] || echo "WRONG: the job has replaced the user's link"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
