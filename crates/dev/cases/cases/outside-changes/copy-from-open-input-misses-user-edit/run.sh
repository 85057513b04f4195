#!/bin/bash
# The program holds an unchanged input open for reading and writing, and the user appends to it. `fstat`, `lseek` and
# `copy_file_range` must show that, as `read` does. With CONTROL=1 a `pread` precedes them.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    echo 1 > input
    timeout -k 5 100 "$@" "$model" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    wait_until grep -qs 'await 1' "$PWD.stderr"
    echo 2 >> input
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    cat "$PWD.stdout" copy
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 size=4 end=4 1 2" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval never -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 size=2 end=2 1" ] || echo "WRONG: the program has got the content from before the edit"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
