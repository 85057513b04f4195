#!/bin/bash
# The user moves an output directory, and leaves a symbolic link at its name, while a new closed file in it is unpublished. The job
# must succeed, with that file in the moved directory. With CONTROL=1 the user changes nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 sh echo 2 > output/second' 'await 1' > "$operations"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    mkdir output && echo 1 > output/first
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    wait_until grep -qs 'await 1' "$PWD.stderr"
    [ -n "${CONTROL:-}" ] || { mv output archive && ln -s archive output; }
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    echo "type=$(stat -c %F output) content=$(cat output/*)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 type=symbolic link content=1 2" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval never -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
! grep -qs 'expected a directory, not a file or a link' "$work_directory"/launch.*.stderr || echo "WRONG: the link to the moved directory has ended the job"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
