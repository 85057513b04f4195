#!/bin/bash
# A Fortran program appends to an existing log with POSITION='APPEND', which does not use O_APPEND, and closes it. The user moves the
# log before the next epoch. Both files together must have every line once. With CONTROL=1 the user does not move it.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
(cd "$work_directory" && mpifort.openmpi -O1 "$case_directory/model.f90" -o "$model") || exit 2

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    seq 10 > log
    timeout -k 5 100 "$@" "$model" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    wait_until grep -qs 'await 1' "$PWD.stderr"
    [ -n "${CONTROL:-}" ] || mv log log.1
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    echo "lines=$(cat log* | wc -l) distinct_lines=$(sort -u log* | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 lines=11 distinct_lines=11" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval never -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 lines=21 distinct_lines=11" ] || echo "WRONG: log repeats the archived lines"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
